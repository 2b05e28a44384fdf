// The prompt box: streams an answer from the API. The API key stays in its input field and is never stored.

import { getElement, updateText } from "./dom.js";

const SCROLL_TOLERANCE_PIXELS = 4;

const fields = getElement("prompt-form").elements;
const answer = getElement("answer");
const detail = getElement("answer-detail");
let abortController = null;

export function renderPromptForm({ context_length: contextLength }) {
  getElement("prompt-form").hidden = contextLength === null;
  // The key also reveals the identities, so its field stays visible without the form.
  const keyField = getElement("api-key");
  const successor = contextLength === null ? answer : fields["max-tokens"].parentElement;
  if (keyField.nextElementSibling !== successor) successor.before(keyField);
  const limit = `The prompt and the answer can have ${contextLength} tokens in total.`;
  const refusal = "This node cannot answer prompts. Use a replica of stage 0 that has fetched the dataset.";
  updateText("prompt-limit", contextLength === null ? refusal : limit);
}

// Scrolls to the new text unless the user has scrolled up.
function appendAnswer(text) {
  const isAtEnd = answer.scrollHeight - answer.scrollTop - answer.clientHeight <= SCROLL_TOLERANCE_PIXELS;
  answer.append(text);
  if (isAtEnd) answer.scrollTop = answer.scrollHeight;
}

// A reverse proxy's error response is not JSON.
export async function readErrorMessage(response) {
  const body = await response.json().catch(() => null);
  return body?.error?.message ?? `the server returned HTTP status ${response.status}`;
}

// The `disabled` attribute would take the focus from the button that was just pressed.
function setAbortController(controller) {
  abortController = controller;
  fields.generate.ariaDisabled = controller !== null;
  fields.stop.ariaDisabled = controller === null;
}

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
  const apiKey = fields["api-key"].value.trim();
  if (!/^[!-~]+$/.test(apiKey)) throw new Error("the API key must be one word of ASCII characters");
  const isChat = fields["is-chat"].checked;
  const input = isChat ? { messages: [{ role: "user", content: prompt }] } : { prompt };
  const response = await fetch(isChat ? "v1/chat/completions" : "v1/completions", {
    method: "POST",
    headers: { Authorization: `Bearer ${apiKey}`, "Content-Type": "application/json" },
    body: JSON.stringify({ ...input, max_tokens: fields["max-tokens"].valueAsNumber, stream: true }),
    signal,
  });
  if (!response.ok) throw new Error(await readErrorMessage(response));
  appendAnswer(isChat ? "" : prompt);
  let tokenCount = 0;
  for await (const data of readEvents(response)) {
    if (data === "[DONE]") return;
    const { error, choices, step, epoch } = JSON.parse(data);
    if (error) throw new Error(error.message);
    appendAnswer(isChat ? choices[0].delta.content : choices[0].text);
    tokenCount += 1;
    const progress = choices[0].finish_reason ? "Finished" : "Generating";
    detail.textContent = `${progress}: ${tokenCount} tokens from step ${step}, epoch ${epoch}`;
  }
  throw new Error("the connection closed before the answer was complete");
}

fields.stop.addEventListener("click", () => abortController?.abort());

getElement("prompt-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  if (abortController) return;
  setAbortController(new AbortController());
  answer.textContent = "";
  Object.assign(detail, { className: "muted", textContent: "Waiting for the first token" });
  try {
    await streamAnswer(abortController.signal);
  } catch (error) {
    // The Fetch API reports every network failure as a TypeError with a browser-specific message.
    const failure = error instanceof TypeError ? "the connection to the node failed" : error.message;
    const reason = abortController.signal.aborted ? "stopped" : failure;
    Object.assign(detail, { className: "error", textContent: `Incomplete: ${reason}` });
  }
  setAbortController(null);
});
