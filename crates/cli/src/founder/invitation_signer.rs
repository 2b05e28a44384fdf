//! The three kinds of keys that sign invitations.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use shapeshift_node::{NodeDirectory, NodeSettings};
use shapeshift_protocol::genesis::{Contact, Genesis};
use shapeshift_protocol::identity::{PublicKey, SecretKey};
use shapeshift_protocol::ledger::admission::{InvitationToken, Vetting};

use super::{Founders, compute_expiry_time, generate_random_bytes, read_key};
use crate::target::list_node_directories;

pub enum InvitationSigner {
    Founders(Founders),
    Vetter(SecretKey),
    Operator(SecretKey, Vetting),
}

impl InvitationSigner {
    /// Reads an operator's key. Its vetting comes from `vetting_token`, the genesis, the invitation of a node in
    /// `directory`, or the founders' keys if that is a local cluster.
    pub fn load_operator(
        genesis: &Genesis,
        key_path: &Path,
        vetting_token: Option<&str>,
        directory: Option<&Path>,
        generation: u64,
    ) -> anyhow::Result<Self> {
        let key = read_key(key_path)?;
        let operator = key.get_public_key();
        let get_vetting = |token: InvitationToken| token.get_vetting().filter(|vetting| vetting.operator == operator);
        if let Some(text) = vetting_token {
            let token: InvitationToken = text.parse().context("invalid --vetting")?;
            genesis
                .verify_with_any_founders(|genesis| token.verify_signatures(genesis))
                .context("--vetting is not fully signed for this run")?;
            let vetting = get_vetting(token).with_context(|| format!("--vetting does not vet operator {operator}"))?;
            return Ok(Self::Operator(key, vetting));
        }
        let read_token = |path| NodeSettings::read(&NodeDirectory(path)).ok()?.invitation?.parse().ok();
        let vetting = Vetting::from_genesis(genesis, operator)
            .or_else(|| {
                list_node_directories(directory?).ok()?.into_iter().filter_map(read_token).find_map(get_vetting)
            })
            .or_else(|| {
                get_vetting(
                    Founders::open(directory?).ok()?.invite(genesis, Some(operator), Vec::new(), generation).ok()?,
                )
            })
            .with_context(|| {
                format!(
                    "no vetting of operator {operator} was found; pass its vetted invitation with --vetting, or the \
                     --data-dir of one of its machines"
                )
            })?;
        Ok(Self::Operator(key, vetting))
    }

    /// Issues a vetted invitation for `invitee`, or else one for whoever has the token.
    pub fn issue_invitation(
        &self,
        genesis: &Genesis,
        invitee: Option<PublicKey>,
        contacts: Vec<Contact>,
        generation: u64,
        validity: Duration,
    ) -> anyhow::Result<InvitationToken> {
        let expires_at = compute_expiry_time(validity);
        let mut token = match self {
            Self::Founders(founders) => {
                ensure!(
                    invitee.is_some() || !genesis.config.placement.guards_every_stage(genesis.config.model.stage_count),
                    "the run admits no open volunteers, because placement.unguarded_stages is [] in its genesis; \
                     pass --vetted or --vetted-file"
                );
                return founders.invite_until(genesis, invitee, contacts, generation, expires_at);
            }
            Self::Vetter(key) => {
                let operator = invitee.context("--vetter-key needs --vetted or --vetted-file")?;
                InvitationToken::from_vetter(genesis, key, operator, expires_at, generation)
            }
            Self::Operator(key, vetting) => {
                ensure!(invitee.is_none(), "--operator-key invites only the operator's own machines");
                InvitationToken::for_machine(genesis, (key, vetting.clone()), generate_random_bytes()?, expires_at)
            }
        };
        token.contacts = contacts;
        Ok(token)
    }
}
