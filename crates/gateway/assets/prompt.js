// The prompt box: streams an answer from the API. The API key stays in its input field and is never stored.

const fields = document.getElementById("prompt-form").elements;
const answer = document.getElementById("answer");
const detail = document.getElementById("answer-detail");
let abortController = null;

async function* readEvents(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let pendingText = "";
  for (let result = await reader.read(); !result.done; result = await reader.read()) {
    const lines = (pendingText + result.value).split("\n");
    pendingText = lines.pop();
    yield* lines.filter((line) => line.startsWith("data: ")).map((line) => line.slice("data: ".length));
  }
}

async function streamAnswer(signal) {
  const prompt = fields.prompt.value;
  const isChat = fields["is-chat"].checked;
  const input = isChat ? { messages: [{ role: "user", content: prompt }] } : { prompt };
  const response = await fetch(isChat ? "v1/chat/completions" : "v1/completions", {
    method: "POST",
    headers: { Authorization: `Bearer ${fields["api-key"].value.trim()}`, "Content-Type": "application/json" },
    body: JSON.stringify({ ...input, max_tokens: fields["max-tokens"].valueAsNumber, stream: true }),
    signal,
  });
  if (!response.ok) throw new Error((await response.json()).error.message);
  answer.textContent = isChat ? "" : prompt;
  let tokenCount = 0;
  for await (const data of readEvents(response)) {
    if (data === "[DONE]") return;
    const { error, choices, step, epoch } = JSON.parse(data);
    if (error) throw new Error(error.message);
    answer.append(isChat ? choices[0].delta.content : choices[0].text);
    tokenCount += 1;
    const progress = choices[0].finish_reason ? "Finished" : "Generating";
    detail.textContent = `${progress}: ${tokenCount} tokens from step ${step}, epoch ${epoch}`;
  }
  throw new Error("the connection closed before the answer was complete");
}

document.getElementById("prompt-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  if (abortController) return abortController.abort(new Error("stopped"));
  abortController = new AbortController();
  fields.generate.textContent = "Stop";
  answer.textContent = "";
  Object.assign(detail, { className: "muted", textContent: "Waiting for the first token" });
  try {
    await streamAnswer(abortController.signal);
  } catch (error) {
    Object.assign(detail, { className: "error", textContent: `Incomplete: ${error.message}` });
  }
  abortController = null;
  fields.generate.textContent = "Generate";
});
