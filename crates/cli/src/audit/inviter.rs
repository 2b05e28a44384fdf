//! A corrupt vetter, which admits the coalition's vetted identities.

use std::path::Path;

use anyhow::ensure;
use shapeshift_protocol::SecretKey;
use shapeshift_protocol::ledger::admission::{Appointment, FounderAction};

use crate::cluster::CommandLineHost;
use crate::founder::{
    DEFAULT_VALIDITY, Founders, InvitationSigner, fetch_ledger, generate_random_bytes, submit_action,
};

/// Appoints a vetter with the default stages in the running cluster in `directory`, and returns a host that uses it.
pub(super) fn appoint_vetter(directory: &Path, quota: usize) -> anyhow::Result<CommandLineHost> {
    let (founders, ledger) = (Founders::open(directory)?, fetch_ledger(directory)?);
    let key = SecretKey::from_bytes(generate_random_bytes()?);
    let vetter = key.get_public_key();
    let stage_indices = ledger.choose_vetter_stages(vetter);
    ensure!(!stage_indices.is_empty(), "--corrupt-vetter needs at least 3 stages");
    let action = FounderAction::AppointVetter(Appointment { vetter, quota, stage_indices });
    submit_action(
        directory,
        (&ledger.genesis, &founders),
        &action,
        None,
        humantime::parse_duration(DEFAULT_VALIDITY)?,
    )?;
    Ok(CommandLineHost { directory: directory.to_owned(), founders, vetter: Some(InvitationSigner::Vetter(key)) })
}
