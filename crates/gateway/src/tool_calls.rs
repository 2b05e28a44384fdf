//! Extracts tool calls from an answer that the grammar has kept to their format.

use shapeshift_data::{ARGUMENTS_PREFIX, CALL_END, CALL_START, NAME_PREFIX};

#[derive(Debug, PartialEq)]
pub(crate) struct FunctionCall {
    /// Counts the calls of one answer.
    pub(crate) index: usize,
    pub(crate) name: String,
    /// JSON text.
    pub(crate) arguments: String,
}

/// What a part of an answer completes.
#[derive(Default)]
pub(crate) struct ParsedText {
    pub(crate) content: String,
    pub(crate) calls: Vec<FunctionCall>,
    /// The characters of the answer that `content` and `calls` stand for.
    pub(crate) character_count: usize,
}

/// Withholds a call, and the whitespace before it, until it is complete.
pub(crate) struct CallParser {
    withheld_text: String,
    /// False once the answer has begun as JSON, whose strings may contain anything.
    is_active: bool,
    allows_leading_text: bool,
    pub(crate) call_count: usize,
}

impl CallParser {
    pub(crate) fn new(allows_leading_text: bool) -> Self {
        Self { withheld_text: String::new(), is_active: true, allows_leading_text, call_count: 0 }
    }

    /// Adds `text`. With `is_last`, an incomplete call becomes content.
    pub(crate) fn push_text(&mut self, text: &str, is_last: bool) -> ParsedText {
        self.withheld_text += text;
        let (mut parsed, mut rest) = (ParsedText::default(), self.withheld_text.as_str());
        if !self.allows_leading_text && self.call_count == 0 {
            self.is_active &= rest.trim_start().chars().next().is_none_or(|character| character == '<');
        }
        while let Some((before, call)) = rest.split_once(CALL_START).filter(|_| self.is_active)
            && let Some((call, after)) = call.split_once(CALL_END)
            && let Some((name, arguments)) =
                call.strip_prefix(NAME_PREFIX).and_then(|it| it.split_once(ARGUMENTS_PREFIX))
        {
            parsed.content += before.trim_end();
            parsed.calls.push(FunctionCall { index: self.call_count, name: name.into(), arguments: arguments.into() });
            (self.call_count, rest) = (self.call_count + 1, after);
        }
        let may_start_call =
            |index: &usize| rest[*index..].starts_with(CALL_START) || CALL_START.starts_with(&rest[*index..]);
        let start_index = rest.match_indices('<').map(|(index, _)| index).find(may_start_call).unwrap_or(rest.len());
        let (content, withheld) =
            rest.split_at(if self.is_active && !is_last { rest[..start_index].trim_end().len() } else { rest.len() });
        // The whitespace that ends an answer with calls belongs to the chat template.
        parsed.content += if self.call_count > 0 { content.trim_end() } else { content };
        parsed.character_count = self.withheld_text.drain(..self.withheld_text.len() - withheld.len()).count();
        parsed
    }
}

#[cfg(test)]
mod tests {
    use shapeshift_data::format_call;

    use super::*;

    #[test]
    fn extract_the_same_calls_however_the_text_is_divided() {
        let arguments = r#"{"a": "<tool_call>}é"}"#;
        let calls = [format_call("f", arguments), format_call("g", "{}")].join("\n");
        let json = format!("{{\"text\": {:?}}}", format_call("f", "{}"));
        for (allows_leading_text, text, expected_content, expected_count) in [
            (true, format!("a <tool é\n{calls}"), "a <tool é", 2),
            (false, calls.clone(), "", 2),
            (true, format!("a\n{}", &calls[..20]), &format!("a\n{}", &calls[..20]), 0),
            (false, json.clone(), &json, 0),
        ] {
            let characters = Vec::from_iter(text.chars());
            for part_length in 1..=characters.len() {
                let (mut parser, parts) = (CallParser::new(allows_leading_text), characters.chunks(part_length));
                let parse_part = |(index, part)| parser.push_text(&String::from_iter(part), index + 1 == parts.len());
                let results = Vec::from_iter(parts.clone().enumerate().map(parse_part));
                assert_eq!(String::from_iter(results.iter().map(|it| &*it.content)), expected_content);
                assert_eq!(results.iter().map(|it| it.character_count).sum::<usize>(), characters.len());
                let calls =
                    Vec::from_iter(results.iter().flat_map(|it| &it.calls).map(|it| (&*it.name, &*it.arguments)));
                assert_eq!(calls, [("f", arguments), ("g", "{}")][..expected_count]);
            }
        }
    }
}
