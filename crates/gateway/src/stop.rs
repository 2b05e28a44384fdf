//! Finds stop strings in text that arrives in parts.

/// Withholds text until it cannot be the start of a stop string.
///
/// Special tokens are not part of the text. A stop string that contains one matches the text with its special tokens.
pub struct StopMatcher {
    stop_strings: Vec<String>,
    withheld_text: String,
    /// The special tokens that may be part of a match, each with the length of `withheld_text` before it.
    special_tokens: Vec<(usize, String)>,
}

impl StopMatcher {
    /// Creates a matcher for non-empty `stop_strings`.
    pub fn new(stop_strings: Vec<String>) -> Self {
        Self { stop_strings, withheld_text: String::new(), special_tokens: Vec::new() }
    }

    /// Adds `text`, followed by the special token `special_text`. Returns the text that is safe to send, and whether a
    /// stop string follows it. Nothing is withheld when `is_last` is set.
    pub fn push_token(&mut self, text: &str, special_text: Option<String>, is_last: bool) -> (String, bool) {
        self.withheld_text += text;
        self.special_tokens.extend(special_text.map(|special_text| (self.withheld_text.len(), special_text)));
        if let Some((index, _)) = self.find_start(|suffix, stop| suffix.starts_with(stop)) {
            self.withheld_text.truncate(index);
            return (std::mem::take(&mut self.withheld_text), true);
        }
        let start = self.find_start(|suffix, stop| !is_last && stop.starts_with(suffix));
        let (index, special_count) = start.unwrap_or((self.withheld_text.len(), self.special_tokens.len()));
        self.special_tokens.drain(..special_count);
        self.special_tokens.iter_mut().for_each(|(length, _)| *length -= index);
        (self.withheld_text.drain(..index).collect(), false)
    }

    /// Finds the first character or special token whose suffix, with or without special tokens, satisfies `is_match`
    /// for a stop string. Returns the length of the text and the number of special tokens before it.
    fn find_start(&self, is_match: impl Fn(&str, &str) -> bool) -> Option<(usize, usize)> {
        let text = &self.withheld_text;
        let (mut full_text, mut starts) = (String::new(), Vec::new());
        let mut special_count = 0;
        for (index, character) in
            text.char_indices().map(|(index, value)| (index, Some(value))).chain([(text.len(), None)])
        {
            while let Some((_, special_text)) = self.special_tokens.get(special_count).filter(|entry| entry.0 == index)
            {
                starts.push((index, special_count, full_text.len(), false));
                full_text += special_text;
                special_count += 1;
            }
            starts.extend(character.map(|_| (index, special_count, full_text.len(), true)));
            full_text.extend(character);
        }
        let start = starts.into_iter().find(|&(index, special_count, full_index, is_character)| {
            self.stop_strings.iter().any(|stop| {
                let next_special = self.special_tokens.get(special_count);
                let has_special = next_special.is_some_and(|(_, special_text)| stop.contains(special_text));
                (is_character && is_match(&text[index..], stop))
                    || (has_special && is_match(&full_text[full_index..], stop))
            })
        });
        start.map(|(index, special_count, ..)| (index, special_count))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;

    use super::*;

    #[test]
    fn special_token_matches_only_stop_strings_that_contain_it() {
        for (stop, expected) in [
            ("<|s|>", ("ab", true)),
            ("b<|s|>", ("a", true)),
            ("<|s|>cd", ("ab", true)),
            ("b<|s|>c", ("a", true)),
            ("<|s|><|t|>", ("abcd", true)),
            ("bc", ("a", true)),
            ("<|s|>d", ("abcde", false)),
            ("s", ("abcde", false)),
            ("<|", ("abcde", false)),
        ] {
            let (mut matcher, mut output) = (StopMatcher::new(vec![stop.into()]), String::new());
            let is_stopped = ["ab", "<|s|>", "c", "d", "<|s|>", "<|t|>", "e"].into_iter().any(|part| {
                let (text, special_text) = if part.starts_with('<') { ("", Some(part.into())) } else { (part, None) };
                let (text, is_stopped) = matcher.push_token(text, special_text, part == "e");
                output += &text;
                is_stopped
            });
            assert_eq!((output.as_str(), is_stopped), expected, "stop={stop}");
        }
    }

    proptest::proptest! {
        #[test]
        fn output_is_the_text_before_the_stop_string(parts in vec("[abé]{0,3}", 1..12), stop in "[abé]{1,4}") {
            let mut matcher = StopMatcher::new(vec![stop.clone()]);
            let (mut output, mut is_stopped) = (String::new(), false);
            for (index, part) in parts.iter().enumerate() {
                let text;
                (text, is_stopped) = matcher.push_token(part, None, index + 1 == parts.len());
                output += &text;
                if is_stopped {
                    break;
                }
            }
            let whole_text = parts.concat();
            proptest::prop_assert_eq!(is_stopped, whole_text.contains(&stop));
            proptest::prop_assert_eq!(output, whole_text.split(&stop).next().unwrap());
        }
    }
}
