//! Validates and tokenizes the `messages` of a chat. Every field either reaches the prompt or is refused.

use shapeshift_data::{ChatPrompt, MessageError, MessageFields, Tokenizer, ToolCall};

use crate::error::ApiError;
use crate::parameters::Parameters;
use crate::tools::Tools;

/// Returns the prompt, and the tool calls as the template receives them. See [`ChatPrompt::encode_tokens`] for
/// `forced_start`.
pub(crate) fn take_messages(
    parameters: &mut Parameters,
    tokenizer: &Tokenizer,
    tools: Option<&Tools>,
    forced_start: Option<&str>,
) -> Result<(Vec<u32>, Vec<ToolCall>), ApiError> {
    let expected = "an array of objects with a role, and text content or function tool_calls";
    let messages: Vec<MessageFields> = parameters.take_messages(expected)?;
    if messages.is_empty() {
        return Err(ApiError::for_invalid_value("messages", "messages is empty, expected at least one message"));
    }
    let messages = messages.into_iter().enumerate().map(|(index, fields)| fields.into_message(index));
    let messages = messages.collect::<Result<Vec<_>, _>>().map_err(convert_message_error)?;
    let tool_calls = messages.iter().flat_map(|message| message.tool_calls.clone()).collect();
    let prompt =
        ChatPrompt::new(tokenizer, &messages, tools.map(|it| &it.definitions)).map_err(convert_message_error)?;
    drop(messages);
    if prompt.ignores_tools() {
        let message = "tools would be ignored by the model's chat template; omit it";
        return Err(ApiError::for_parameter("unsupported_parameter", "tools", message));
    }
    prompt.check_rendered_fields(None).map_err(convert_message_error)?;
    Ok((
        prompt.encode_tokens(forced_start).map_err(|error| ApiError::for_invalid_value("messages", error))?,
        tool_calls,
    ))
}

fn convert_message_error(MessageError { index, field, reason, is_unsupported }: MessageError) -> ApiError {
    let name = format!("messages[{index}].{field}");
    let message = format!("{name} {reason}");
    if is_unsupported {
        ApiError::for_parameter("unsupported_parameter", &name, message)
    } else {
        ApiError::for_invalid_value(&name, message)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn keep_key_order_and_digits_of_tool_arguments() {
        let body = r#"{"messages": [{"role": "assistant", "tool_calls": [
            {"function": {"name": "f", "arguments": {"b": 12345678901234567890123, "a": {"d": 1e-7, "c": null}}}}]}]}"#;
        let tokenizer = Tokenizer::for_bytes();
        let (prompt, _) =
            take_messages(&mut Parameters::parse_body(body.as_bytes()).unwrap(), &tokenizer, None, None).unwrap();
        let expected = "Assistant: f({'b': 12345678901234567890123, 'a': {'d': 1e-07, 'c': None}})\nAssistant:";
        assert_eq!(tokenizer.decode(&prompt).unwrap(), expected);
    }

    #[test]
    fn refuse_fields_that_template_ignores() {
        let directory = tempfile::tempdir().unwrap();
        let model = json!({"model": {"type": "BPE", "vocab": {"a": 0, "b": 1}, "merges": []}});
        let config = json!({"chat_template": "a{% for message in messages %}{{ message.content }}{% endfor %}"});
        for (name, contents) in [("tokenizer.json", model), ("tokenizer_config.json", config)] {
            std::fs::write(directory.path().join(name), contents.to_string()).unwrap();
        }
        let tokenizer = Tokenizer::load(directory.path()).unwrap();
        let call = json!({"function": {"name": "b", "arguments": "{}"}});
        for (message, expected) in [
            (json!({"role": "assistant", "content": null, "annotations": []}), Ok(vec![0])),
            (json!({"role": "tool", "name": "a", "content": "b"}), Ok(vec![0, 1])),
            (json!({"role": "user", "name": "a", "content": "b"}), Err(json!("messages[0].name"))),
            (json!({"role": "assistant", "tool_calls": [call]}), Err(json!("messages[0].tool_calls"))),
        ] {
            let mut parameters = Parameters::parse_body(json!({"messages": [message]}).to_string().as_bytes()).unwrap();
            let result = take_messages(&mut parameters, &tokenizer, None, None).map(|(prompt, _)| prompt);
            assert_eq!(result.map_err(|error| error.to_json()["error"]["param"].take()), expected);
        }
    }
}
