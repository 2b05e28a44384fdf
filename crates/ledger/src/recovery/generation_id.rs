//! Names one generation of one history, for invitations. Two restarts on the sides of a partition can share a number.
//!
//! An ID has the generation's number in its low bits, and above them a prefix of its first ledger's history digest. The
//! genesis and the restarts of releases up to 0.5.0 have no prefix.

use crate::Ledger;

const NUMBER_BIT_COUNT: u32 = 16;

/// Text that [`parse_generation_id`] does not accept.
#[derive(Debug, thiserror::Error)]
#[error("invalid generation {0:?}; expected the value that `propose recover --dry-run` prints for invitations")]
pub struct GenerationIdError(String);

pub fn extract_generation_number(generation_id: u64) -> u64 {
    generation_id & ((1 << NUMBER_BIT_COUNT) - 1)
}

/// Returns `NUMBER-PREFIX`, or `NUMBER` if the ID has no prefix.
pub fn format_generation_id(generation_id: u64) -> String {
    match (extract_generation_number(generation_id), generation_id >> NUMBER_BIT_COUNT) {
        (number, 0) => number.to_string(),
        (number, prefix) => format!("{number}-{prefix:012x}"),
    }
}

/// Reverses [`format_generation_id`].
pub fn parse_generation_id(text: &str) -> Result<u64, GenerationIdError> {
    let (number, prefix) = text.split_once('-').unwrap_or((text, "0"));
    let prefix = u64::from_str_radix(prefix, 16).ok().and_then(|prefix| prefix.checked_mul(1 << NUMBER_BIT_COUNT));
    let generation_id = prefix.zip(number.parse::<u16>().ok()).map(|(prefix, number)| prefix | u64::from(number));
    generation_id.ok_or_else(|| GenerationIdError(text.to_owned()))
}

impl Ledger {
    /// Returns the ID of the generation of which this is the first ledger.
    pub(super) fn derive_generation_id(&self) -> u64 {
        self.get_digest_prefix() << NUMBER_BIT_COUNT | self.get_generation_number()
    }

    /// Returns the generation that a new invitation names.
    pub fn get_generation_id(&self) -> u64 {
        self.history.restarts.last().map_or(self.get_generation_number(), |record| record.generation_id)
    }

    /// Whether an invitation for `generation_id` may have been spent in an entry that this ledger will never have.
    pub fn is_void_generation(&self, generation_id: u64) -> bool {
        let (number, restarts) = (extract_generation_number(generation_id), &self.history.restarts);
        let last_unrecorded_number =
            Self::find_generation_number(restarts.first().map_or(self.index, |record| record.base.index));
        let is_own = generation_id <= last_unrecorded_number
            || restarts.iter().any(|record| record.generation_id == generation_id);
        let mut lossy_restarts = self.admission.list_recoveries().filter(|proposal| proposal.accepts_loss());
        // This ledger may yet reach a later generation.
        (!is_own && number <= self.get_generation_number())
            || lossy_restarts.any(|restart| restart.get_recovery_generation() > Some(number))
    }
}
