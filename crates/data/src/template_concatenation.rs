//! Makes `~` convert its operands as Python does. The template engine has no hook for that conversion, so each operand
//! in the source gets the `string` filter.

use std::ops::Range;

use minijinja::Error;
use minijinja::machinery::{Token, tokenize};
use minijinja::syntax::SyntaxConfig;

/// The tokens since the last operator that binds no tighter than `~`, within one pair of brackets.
#[derive(Default)]
struct Operand {
    byte_range: Option<Range<usize>>,
    follows_tilde: bool,
}

/// Replaces `a ~ b` in `template` with `(a)|string ~ (b)|string`.
pub(crate) fn convert_concatenated_operands(template: &str, syntax: SyntaxConfig) -> Result<String, Error> {
    use Token::*;

    let (tokens, spans): (Vec<_>, Vec<_>) = tokenize(template, false, syntax).collect::<Result<_, _>>()?;
    let (mut operand, mut enclosing_operands, mut insertions) = (Operand::default(), Vec::new(), Vec::new());
    for (index, span) in spans.iter().enumerate() {
        let (token, start, end) = (&tokens[index], span.start_offset as usize, span.end_offset as usize);
        let continues_operand = match &tokens[..=index] {
            [.., BlockStart, Ident(_)] => false,
            [.., Dot | Pipe | Ident("is"), Ident(_)] | [.., Ident("is"), Ident("not"), Ident(_)] => true,
            [.., Ident(name)] => !["and", "or", "not", "in", "if", "else", "recursive"].contains(name),
            [.., Mul | Div | FloorDiv | Mod | Pow | Minus, Minus] => true,
            [.., Minus] => operand.byte_range.is_none(),
            [.., Str(_) | String(_) | Int(_) | Int128(_) | Float(_)] => true,
            [.., Dot | Pipe | Mul | Div | FloorDiv | Mod | Pow | ParenOpen | BracketOpen | BraceOpen] => true,
            _ => false,
        };
        let is_closing = matches!(token, ParenClose | BracketClose | BraceClose);
        if !continues_operand {
            let is_tilde = matches!(token, Tilde);
            if let Some(range) = operand.byte_range.filter(|_| is_tilde || operand.follows_tilde) {
                insertions.extend([(range.start, "("), (range.end, ")|string ")]);
            }
            let enclosing_operand = enclosing_operands.pop_if(|_| is_closing);
            operand = enclosing_operand.unwrap_or(Operand { byte_range: None, follows_tilde: is_tilde });
        }
        if continues_operand || is_closing {
            operand.byte_range.get_or_insert(start..end).end = end;
        }
        if matches!(token, ParenOpen | BracketOpen | BraceOpen) {
            enclosing_operands.push(std::mem::take(&mut operand));
        }
    }
    insertions.sort_unstable();
    let (mut parts, mut start) = (Vec::new(), 0);
    for (offset, text) in insertions {
        parts.extend([&template[start..offset], text]);
        start = offset;
    }
    Ok(parts.concat() + &template[start..])
}
