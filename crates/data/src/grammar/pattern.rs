//! Translates the regular expressions of a schema, which follow ECMA-262, into Rust's syntax.

use std::convert::Infallible;
use std::ops::Range;

use llguidance::derivre::{RegexAst, RegexBuilder};
use regex_syntax::ast::{self, Ast, ClassPerl, ClassPerlKind, ClassSetItem, RepetitionKind, Span, Visitor};
use regex_syntax::hir::{Class, HirKind};

const SPACE_CHARACTERS: &str = r"\x09-\x0D\x20\xA0\u1680\u2000-\u200A\u2028\u2029\u202F\u205F\u3000\uFEFF";
const DOT_CLASS: &str = r"[^\x0A\x0D\u2028\u2029]";

/// The parts of a pattern that are rewritten, in ascending order.
#[derive(Default)]
struct PatternParts {
    /// The dots and Perl classes, each with its class in ECMA-262.
    implicit_classes: Vec<(Range<usize>, String)>,
    bracketed_classes: Vec<Range<usize>>,
    /// The operators such as `{1,100}`.
    repetition_counts: Vec<Range<usize>>,
    /// Inline flags, which ECMA-262 lacks, can change what a dot matches.
    has_flags: bool,
}

fn get_range(span: &Span) -> Range<usize> {
    span.start.offset..span.end.offset
}

impl PatternParts {
    fn parse_pattern(pattern: &str) -> Result<Self, String> {
        let tree = ast::parse::Parser::new().parse(pattern).map_err(|error| error.kind().to_string())?;
        let Ok(parts) = ast::visit(&tree, Self::default());
        Ok(parts)
    }

    fn add_perl_class(&mut self, class: &ClassPerl) {
        let characters = match class.kind {
            ClassPerlKind::Digit => "0-9",
            ClassPerlKind::Word => "0-9A-Za-z_",
            ClassPerlKind::Space => SPACE_CHARACTERS,
        };
        let negation = if class.negated { "^" } else { "" };
        self.implicit_classes.push((get_range(&class.span), format!("[{negation}{characters}]")));
    }
}

impl Visitor for PatternParts {
    type Output = Self;
    type Err = Infallible;

    fn finish(self) -> Result<Self, Infallible> {
        Ok(self)
    }

    fn visit_pre(&mut self, tree: &Ast) -> Result<(), Infallible> {
        match tree {
            Ast::Flags(_) => self.has_flags = true,
            Ast::Group(group) => self.has_flags |= group.flags().is_some_and(|flags| !flags.items.is_empty()),
            Ast::Dot(span) if !self.has_flags => self.implicit_classes.push((get_range(span), DOT_CLASS.into())),
            Ast::ClassPerl(class) => self.add_perl_class(class),
            Ast::ClassBracketed(class) => self.bracketed_classes.push(get_range(&class.span)),
            _ => {}
        }
        Ok(())
    }

    fn visit_post(&mut self, tree: &Ast) -> Result<(), Infallible> {
        if let Ast::Repetition(repetition) = tree
            && matches!(repetition.op.kind, RepetitionKind::Range(_))
        {
            self.repetition_counts.push(get_range(&repetition.op.span));
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        if let ClassSetItem::Perl(class) = item {
            self.add_perl_class(class);
        }
        Ok(())
    }
}

fn replace_ranges(pattern: &str, replacements: Vec<(Range<usize>, String)>) -> String {
    let mut result = pattern.to_owned();
    replacements.into_iter().rev().for_each(|(range, text)| result.replace_range(range, &text));
    result
}

/// Returns a pattern that matches in Rust what `pattern` matches in ECMA-262.
pub(super) fn translate_pattern(pattern: &str) -> Result<String, String> {
    Ok(replace_ranges(pattern, PatternParts::parse_pattern(pattern)?.implicit_classes))
}

/// Returns `pattern` with `*` for each counted repetition, so that it matches at least the same texts.
pub(super) fn remove_repetition_counts(pattern: &str) -> Result<String, String> {
    let ranges = PatternParts::parse_pattern(pattern)?.repetition_counts;
    Ok(replace_ranges(pattern, ranges.into_iter().map(|range| (range, "*".into())).collect()))
}

/// Like [`translate_pattern`], for llguidance. Fails if that cannot enforce `pattern`.
///
/// llguidance lets a class with all control characters match the escapes `\"` and `\\`, even if it excludes those two.
/// Such a class therefore loses U+0000.
pub(super) fn adapt_pattern(pattern: &str) -> Result<String, String> {
    let pattern = translate_pattern(pattern)?;
    let narrow_class = |range: Range<usize>| {
        let text = &pattern[range.clone()];
        let HirKind::Class(Class::Unicode(class)) = regex_syntax::parse(text).ok()?.into_kind() else { return None };
        let has_character = |character| class.iter().any(|range| (range.start()..=range.end()).contains(&character));
        let has_controls = ('\0'..' ').all(|character| character == '\n' || has_character(character));
        (has_controls && !(has_character('"') && has_character('\\'))).then(|| (range, format!(r"[{text}--\x00]")))
    };
    let classes = PatternParts::parse_pattern(&pattern)?.bracketed_classes;
    let pattern = replace_ranges(&pattern, classes.into_iter().filter_map(narrow_class).collect());
    let expression = RegexBuilder::new().mk(&RegexAst::SearchRegex(pattern.clone()));
    expression.map(|_| pattern).map_err(|error| error.to_string().lines().last().unwrap_or_default().to_owned())
}
