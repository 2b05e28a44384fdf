//! A public key is also accepted without its checksum, as release 0.5.0 has printed it.

use shapeshift_protocol::{PublicKey, SecretKey};

/// The check that `init` applies to each key.
fn is_accepted(text: &str) -> bool {
    text.parse::<PublicKey>().is_ok_and(|key| key.is_in_prime_order_subgroup())
}

#[test]
#[should_panic(expected = "known issue: a public key has no checksum")]
fn known_issue_public_key_with_one_wrong_digit_is_refused() {
    let text = SecretKey::from_bytes([1; 32]).get_public_key().to_string();
    assert!(is_accepted(&text));
    let replace_digit = |index: usize| {
        let digit = if text.as_bytes()[index] == b'0' { '1' } else { '0' };
        format!("{}{digit}{}", &text[..index], &text[index + 1..])
    };
    let accepted_count = (0..text.len()).filter(|index| is_accepted(&replace_digit(*index))).count();
    assert_eq!(accepted_count, 0, "known issue: a public key has no checksum");
}
