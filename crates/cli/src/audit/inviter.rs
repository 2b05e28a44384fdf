//! The key that invites the coalition's vetted identities in place of the founders.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, ensure};
use shapeshift_protocol::SecretKey;
use shapeshift_protocol::ledger::admission::{Appointment, FounderAction};

use crate::cluster::CommandLineHost;
use crate::founder::{
    DEFAULT_VALIDITY, Founders, InvitationSigner, fetch_ledger, generate_random_bytes, submit_action,
};

#[derive(Clone, Copy)]
pub enum Inviter {
    /// A vetter with the default stages. Each identity is an operator.
    Vetter,
    /// An operator that the founders have vetted. Each identity is one of its machines.
    Operator,
}

impl Inviter {
    /// Authorizes a new key in the running cluster in `directory`, and returns a host that signs with it, and the
    /// stages of a vetter.
    pub(super) fn create_host(
        self,
        directory: &Path,
        quota: usize,
    ) -> anyhow::Result<(CommandLineHost, Option<BTreeSet<usize>>)> {
        let (founders, ledger) = (Founders::open(directory)?, fetch_ledger(directory)?);
        let key = SecretKey::from_bytes(generate_random_bytes()?);
        let public_key = key.get_public_key();
        let (signer, stage_indices) = match self {
            Self::Operator => {
                let vetting = founders
                    .invite(&ledger.genesis, Some(public_key), Vec::new(), ledger.get_generation_id())?
                    .get_vetting();
                (InvitationSigner::Operator(key, vetting.context("the founders' invitation vets no operator")?), None)
            }
            Self::Vetter => {
                let stage_indices = ledger.choose_vetter_stages(public_key);
                ensure!(!stage_indices.is_empty(), "--corrupt-vetter needs at least 3 stages");
                let appointment = Appointment { vetter: public_key, quota, stage_indices: stage_indices.clone() };
                let action = FounderAction::AppointVetter(appointment);
                let validity = humantime::parse_duration(DEFAULT_VALIDITY)?;
                submit_action(directory, (&ledger.genesis, &founders), &action, None, validity)?;
                (InvitationSigner::Vetter(key), Some(stage_indices))
            }
        };
        Ok((CommandLineHost { directory: directory.to_owned(), founders, vetted_signer: Some(signer) }, stage_indices))
    }
}
