//! Finds stop strings in text that arrives in parts.

/// Withholds text until it cannot be the start of a stop string.
pub(crate) struct StopMatcher {
    stop_strings: Vec<String>,
    withheld_text: String,
}

impl StopMatcher {
    /// Creates a matcher for non-empty `stop_strings`.
    pub(crate) fn new(stop_strings: Vec<String>) -> Self {
        Self { stop_strings, withheld_text: String::new() }
    }

    /// Adds `text`. Returns the text that is safe to send, and whether a stop string follows it. Nothing is withheld
    /// when `is_last` is set.
    pub(crate) fn push_text(&mut self, text: &str, is_last: bool) -> (String, bool) {
        let mut text = std::mem::take(&mut self.withheld_text) + text;
        if let Some(index) = self.stop_strings.iter().filter_map(|stop| text.find(stop)).min() {
            text.truncate(index);
            return (text, true);
        }
        let starts_stop = |index: &usize| self.stop_strings.iter().any(|stop| stop.starts_with(&text[*index..]));
        if !is_last && let Some(index) = text.char_indices().map(|(index, _)| index).find(starts_stop) {
            self.withheld_text = text.split_off(index);
        }
        (text, false)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;

    use super::*;

    proptest::proptest! {
        #[test]
        fn output_is_the_text_before_the_stop_string(parts in vec("[abé]{0,3}", 1..12), stop in "[abé]{1,4}") {
            let mut matcher = StopMatcher::new(vec![stop.clone()]);
            let (mut output, mut is_stopped) = (String::new(), false);
            for (index, part) in parts.iter().enumerate() {
                let text;
                (text, is_stopped) = matcher.push_text(part, index + 1 == parts.len());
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
