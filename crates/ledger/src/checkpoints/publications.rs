//! Published models: checkpoints that answer requests under a name (`journal/published-models.md`).
//!
//! A published model is a checkpoint's interior between the boundary bases of the saved epoch, so every rotation
//! covers it. That requires the checkpoint and the saved version to share their private basis.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Cancellation, Checkpoint, CheckpointKind, CheckpointRefusal, CheckpointState, MAX_PINNED_COUNT};
use crate::admission::Proposal;
use crate::version::{Digest, Position};
use crate::{Ledger, MemberId};

/// The name of the version that follows training.
pub const DEFAULT_MODEL_NAME: &str = "shapeshift";
const MAX_NAME_COUNT: usize = 16;
const MAX_NAME_BYTES: usize = 64;

/// What a checkpoint in a private basis records, so that it can be published.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublishingTerms {
    /// The `CheckpointState::basis_epoch` of the checkpoint's version.
    pub(super) basis_epoch: u64,
    sequence_length: usize,
    /// That of the checkpoint's step. `None` up to release 0.5.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    chat_template: Option<ChatTemplate>,
}

/// The template with which a model's chats are rendered.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChatTemplate {
    /// The value of `serving.chat_template`.
    Setting(Arc<str>),
    /// That of the tokenizer of the dataset with this digest.
    Dataset(Digest),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    /// The position of a pinned checkpoint.
    pub checkpoint: Position,
    /// The limit on prompt tokens plus generated tokens.
    pub context_length: usize,
    /// `None` until the upgrade of a ledger of release 0.5.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chat_template: Option<ChatTemplate>,
}

impl ChatTemplate {
    /// Equal texts have different digests if one belongs to a dataset.
    pub fn compute_digest(&self) -> [u8; 32] {
        match self {
            Self::Setting(text) => Digest::from_content(text.as_bytes()).0,
            Self::Dataset(digest) => digest.0,
        }
    }
}

/// A request names a model that the run does not serve.
#[derive(Clone, Debug, PartialEq, thiserror::Error, Serialize, Deserialize)]
#[error("the model {name:?} does not exist; this run serves {names:?}")]
pub struct UnknownModel {
    name: String,
    names: Vec<String>,
}

/// The published models by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Publications {
    by_name: BTreeMap<String, Publication>,
    /// The publications whose checkpoints are incomplete or unchecked, with their proposals' IDs. Until then, a name
    /// keeps the checkpoint with which it answers.
    pending: BTreeMap<String, (Publication, [u8; 16])>,
    /// Until the first publication, every name selects the default model.
    checks_names: bool,
}

impl Publications {
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Publication)> {
        self.by_name.iter().map(|(name, publication)| (name.as_str(), publication))
    }

    /// Returns the publication of each name once the pending ones have completed.
    pub fn list_intended(&self) -> impl Iterator<Item = &Publication> {
        self.by_name.iter().map(|(name, publication)| self.pending.get(name).map_or(publication, |it| &it.0))
    }

    /// Returns the publication that a request's `model` selects, or `None` for the default model.
    pub fn resolve_name(&self, name: Option<&str>) -> Result<Option<&Publication>, UnknownModel> {
        let Some(name) = name.filter(|name| self.checks_names && *name != DEFAULT_MODEL_NAME) else { return Ok(None) };
        self.by_name.get(name).map(Some).ok_or_else(|| UnknownModel {
            name: name.chars().take(2 * MAX_NAME_BYTES).collect(),
            names: [DEFAULT_MODEL_NAME.to_owned()].into_iter().chain(self.by_name.keys().cloned()).collect(),
        })
    }

    /// Returns the digests of the datasets whose chat templates the published models use, with repetitions.
    pub fn list_template_datasets(&self) -> impl Iterator<Item = Digest> {
        self.by_name.values().filter_map(|publication| match publication.chat_template {
            Some(ChatTemplate::Dataset(digest)) => Some(digest),
            _ => None,
        })
    }

    /// Returns the name under which `checkpoint` is published.
    pub fn find_name(&self, checkpoint: Position) -> Option<&str> {
        self.iter().find(|(_, publication)| publication.checkpoint == checkpoint).map(|(name, _)| name)
    }
}

/// Why a model cannot be published, or why a published model prevents another change.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum PublicationRefusal {
    #[error(
        "the model name {0:?} must have 1 to {MAX_NAME_BYTES} ASCII letters, digits and characters of \"._-/:\", and \
         differ from {DEFAULT_MODEL_NAME:?}"
    )]
    InvalidName(String),
    #[error("{MAX_NAME_COUNT} names are published, which is the limit; withdraw one with `propose unpublish`")]
    TooManyNames,
    #[error("no model is published as {0:?}")]
    UnknownName(String),
    #[error(
        "the checkpoint of step {step} is not in the run's present private basis, which the first rotation creates; \
         publish a later one, or the saved step after a rotation"
    )]
    OtherBasis { step: u64 },
    #[error("the checkpoint of step {step} has passed no check, and may have diverged")]
    Unchecked { step: u64 },
    #[error("context_length={context_length} must be from 2 to {limit}, which {cause} allows")]
    InvalidContextLength { context_length: usize, limit: usize, cause: &'static str },
    #[error("the checkpoint of step {step} is published as {name:?}; withdraw it with `propose unpublish`")]
    Published { step: u64, name: String },
    #[error(
        "the checkpoint of step {step} is not in the private basis of the published model {name:?}; withdraw that with \
         `propose unpublish`"
    )]
    LostBasis { step: u64, name: String },
    #[error("a rollback to step {step} is pending; publish after it has completed")]
    PendingRollback { step: u64 },
}

impl Checkpoint {
    pub(super) fn get_basis_epoch(&self) -> Option<u64> {
        self.publishing.as_ref().map(|terms| terms.basis_epoch)
    }

    pub(super) fn can_answer(&self) -> bool {
        self.is_complete && !self.is_unchecked
    }
}

impl CheckpointState {
    /// Returns the checkpoints that have a name.
    pub fn list_published(&self) -> impl Iterator<Item = &Checkpoint> + Clone {
        self.retained.iter().filter(|checkpoint| self.publications.find_name(checkpoint.saved.position).is_some())
    }

    /// Whether the checkpoint at `position` may answer new requests.
    pub fn is_served_publication(&self, position: Position) -> bool {
        self.list_published().any(|checkpoint| checkpoint.saved.position == position && checkpoint.can_answer())
    }

    /// Whether the checkpoint of `step`, which may not exist yet, has passed a check or still can.
    fn is_checkable(&self, step: u64, checkpoint: Option<&Checkpoint>) -> bool {
        checkpoint.is_some_and(|it| !it.is_unchecked)
            || (!checkpoint.is_some_and(|it| it.is_abandoned) && self.can_pass_check(step))
    }

    /// Completes each pending publication whose checkpoint can answer, and cancels those whose checkpoints never will.
    pub(super) fn settle_publications(&mut self) {
        for (name, (publication, proposal_id)) in std::mem::take(&mut self.publications.pending) {
            let step = publication.checkpoint.step;
            let pinned = self.find_checkpoint(publication.checkpoint).filter(|it| it.kind == CheckpointKind::Pinned);
            if pinned.is_some_and(Checkpoint::can_answer) {
                self.publications.by_name.insert(name, publication);
            } else if pinned.is_some() && self.is_checkable(step, pinned) {
                self.publications.pending.insert(name, (publication, proposal_id));
            } else {
                self.publications.by_name.retain(|other_name, other| (other_name, &*other) != (&name, &publication));
                self.cancelled_proposals.entry(proposal_id).or_insert(Cancellation::from_publication(step));
            }
        }
    }

    fn cancel_pending_publication(&mut self, name: &str) {
        if let Some((publication, proposal_id)) = self.publications.pending.remove(name) {
            self.cancelled_proposals.insert(proposal_id, Cancellation::from_publication(publication.checkpoint.step));
        }
    }

    pub(super) fn check_unpublished(&self, position: Position) -> Result<(), PublicationRefusal> {
        let name = self.publications.find_name(position);
        name.map_or(Ok(()), |name| Err(PublicationRefusal::Published { step: position.step, name: name.to_owned() }))
    }

    /// Refuses a rollback to `target` after which the saved bases would not fit the published models.
    pub(super) fn check_rollback_basis(&self, target: &Checkpoint) -> Result<(), PublicationRefusal> {
        match self.publications.iter().next().filter(|_| target.get_basis_epoch() != self.basis_epoch) {
            Some((name, _)) => {
                Err(PublicationRefusal::LostBasis { step: target.saved.position.step, name: name.into() })
            }
            None => Ok(()),
        }
    }
}

impl Ledger {
    /// Whether `member_id` has reported the file of the checkpoint at `position`.
    pub fn holds_checkpoint(&self, member_id: MemberId, position: Position) -> bool {
        let stage = self.checkpoints.find_checkpoint(position).zip(self.get_member_stage(member_id));
        stage.is_some_and(|(checkpoint, index)| checkpoint.saved.stages[index].holders.contains(&member_id))
    }

    /// Runs after each saved fold, which includes the initial weights.
    pub(crate) fn record_private_basis(&mut self, is_initial: bool) {
        let has_basis =
            !is_initial || (0..self.get_stage_count()).all(|index| self.get_config().has_compact_state(index));
        // An earlier release may have folded the interior instead.
        if has_basis && !self.has_raft_rules() {
            self.checkpoints.basis_epoch =
                self.checkpoints.basis_epoch.or(self.get_saved_position().map(|it| it.epoch));
        }
    }

    pub(super) fn create_publishing_terms(&self) -> Option<PublishingTerms> {
        let sequence_length = self.get_config().model.sequence_length;
        let chat_template = self.derive_chat_template(self.get_saved_step());
        self.checkpoints.basis_epoch.map(|basis_epoch| PublishingTerms { basis_epoch, sequence_length, chat_template })
    }

    /// Returns the template that the present schedule gives `step`.
    fn derive_chat_template(&self, step: u64) -> Option<ChatTemplate> {
        let setting =
            self.derive_step_config(step).serving.chat_template.map(|text| ChatTemplate::Setting(text.into()));
        let template = setting.or_else(|| self.get_step_mixture(step).list_digests().next().map(ChatTemplate::Dataset));
        // Each node has converted its ledger at another index, and all must obtain the same state.
        template.filter(|_| !self.awaits_upgrade())
    }

    /// Gives the publications of release 0.5.0 the template with which they have answered last.
    pub(super) fn record_missing_chat_templates(&mut self) {
        let mut publications = std::mem::take(&mut self.checkpoints.publications);
        let pending = publications.pending.values_mut().map(|(publication, _)| publication);
        for publication in publications.by_name.values_mut().chain(pending).filter(|it| it.chat_template.is_none()) {
            publication.chat_template = self.derive_chat_template(self.get_saved_step() + 1);
        }
        self.checkpoints.publications = publications;
    }

    /// Whether the checkpoint that was last published as `name` is incomplete or unchecked.
    pub(super) fn awaits_publication(&self, name: &str) -> bool {
        self.checkpoints.publications.pending.contains_key(name)
    }

    /// Pins a checkpoint and makes `name` select it. `context_length` defaults to the checkpoint's sequence length.
    pub(crate) fn publish_model(
        &mut self,
        proposal: &Proposal,
        name: &str,
        (step, epoch): (u64, Option<u64>),
        context_length: Option<usize>,
    ) -> Result<(), CheckpointRefusal> {
        self.check_new_name(name)?;
        let state = &self.checkpoints;
        let found_index = self.find_complete_checkpoint(step, epoch, false);
        let find_terms = |index: &usize| {
            state.retained[*index].publishing.clone().filter(|it| Some(it.basis_epoch) == state.basis_epoch)
        };
        // The saved step needs no checkpoint, or has one from before the first rotation.
        let takes_checkpoint =
            (step, epoch) == (self.get_saved_step(), None) && found_index.as_ref().ok().and_then(find_terms).is_none();
        let saved_index = state.retained.iter().position(|it| Some(it.saved.position) == self.get_saved_position());
        let index = if takes_checkpoint { saved_index } else { Some(found_index?) };
        let terms = index.as_ref().map_or(self.create_publishing_terms(), find_terms);
        let terms = terms.ok_or(PublicationRefusal::OtherBasis { step })?;
        let context_length = context_length.unwrap_or(terms.sequence_length);
        self.check_context_length(context_length)?;
        let checkpoint = index.map(|index| &state.retained[index]);
        // The founders can still correct the template of the saved step.
        let is_saved_step = step == self.get_saved_step() && !checkpoint.is_some_and(|it| it.is_abandoned);
        let chat_template = terms.chat_template.filter(|_| !is_saved_step).or_else(|| self.derive_chat_template(step));
        let pinned_count = state.retained.iter().filter(|other| other.kind == CheckpointKind::Pinned).count();
        let is_unchecked =
            checkpoint.map_or(self.get_served_position() != self.get_saved_position(), |it| it.is_unchecked);
        if let Some(rollback) = &state.rollback {
            return Err(PublicationRefusal::PendingRollback { step: rollback.position.step }.into());
        } else if is_unchecked && !state.is_checkable(step, checkpoint) {
            return Err(PublicationRefusal::Unchecked { step }.into());
        } else if checkpoint.is_none_or(|it| it.kind != CheckpointKind::Pinned) && pinned_count >= MAX_PINNED_COUNT {
            return Err(CheckpointRefusal::TooManyPins);
        } else if let Some((0, stage_index)) =
            checkpoint.filter(|it| it.is_complete).map(|it| self.find_min_holder_count(it))
        {
            return Err(CheckpointRefusal::NoHolder { step, stage_index });
        }
        let index = index.unwrap_or_else(|| {
            self.add_checkpoint(CheckpointKind::Pinned);
            self.checkpoints.retained.len() - 1
        });
        let checkpoint = &mut self.checkpoints.retained[index];
        let (position, is_complete) = (checkpoint.saved.position, checkpoint.is_complete);
        let was_periodic = std::mem::replace(&mut checkpoint.kind, CheckpointKind::Pinned) == CheckpointKind::Periodic;
        if !is_complete {
            self.record_pin(position, proposal, was_periodic);
        }
        let (state, publication) =
            (&mut self.checkpoints, Publication { checkpoint: position, context_length, chat_template });
        // Requests for a name that does not answer yet wait for its checkpoint.
        if !state.publications.by_name.get(name).is_some_and(|it| state.is_served_publication(it.checkpoint)) {
            state.publications.by_name.insert(name.to_owned(), publication.clone());
        }
        state.cancel_pending_publication(name);
        state.publications.pending.insert(name.to_owned(), (publication, proposal.terms.id));
        state.publications.checks_names = true;
        state.settle_publications();
        Ok(())
    }

    fn check_new_name(&self, name: &str) -> Result<(), PublicationRefusal> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-/:".contains(&byte);
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) || name == DEFAULT_MODEL_NAME {
            return Err(PublicationRefusal::InvalidName(name.to_owned()));
        }
        let by_name = &self.checkpoints.publications.by_name;
        (by_name.len() < MAX_NAME_COUNT || by_name.contains_key(name))
            .then_some(())
            .ok_or(PublicationRefusal::TooManyNames)
    }

    fn check_context_length(&self, context_length: usize) -> Result<(), PublicationRefusal> {
        let config = self.get_config();
        let cache_limit = (config.get_max_cache_length(), "serving.cache_bytes");
        let imported_model = config.imported_model.as_ref();
        let model_limit = imported_model.map(|it| (it.max_position_embeddings, "the model's max_position_embeddings"));
        let (limit, cause) = model_limit.map_or(cache_limit, |limit| limit.min(cache_limit));
        let refusal = PublicationRefusal::InvalidContextLength { context_length, limit, cause };
        (2..=limit).contains(&context_length).then_some(()).ok_or(refusal)
    }

    /// The checkpoint stays pinned, and answers in progress finish.
    pub(crate) fn unpublish_model(&mut self, name: &str) -> Result<(), CheckpointRefusal> {
        self.checkpoints.cancel_pending_publication(name);
        let publication = self.checkpoints.publications.by_name.remove(name);
        publication.map(drop).ok_or_else(|| PublicationRefusal::UnknownName(name.to_owned()).into())
    }
}
