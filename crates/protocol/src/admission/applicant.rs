//! A node that has only a key and an invitation. It ends with a copy of the ledger that names it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::seq::SliceRandom;

use super::backoff::Backoff;
use super::removal_proof::RemovalVerifier;
use super::{IntroductionDetails, RecentPeers};
use crate::context::Environment;
use crate::feed::EndorsedLedger;
use crate::genesis::{Contact, Genesis};
use crate::identity::PublicKey;
use crate::io::{ExitReason, StoredContents};
use crate::ledger::Ledger;
use crate::ledger::admission::{InvitationError, InvitationToken, MachineClaim, Redemption, describe_vacancy_wait};
use crate::ledger::committee::CommitteeAnchor;
use crate::message::AdmissionMessage;
use crate::status::Status;
use crate::stored_records::RecordError;

const INVITATION_FILE_NAME: &str = "invitation.log";
/// The first timeout of a request to a contact. It covers a handshake, because the next contact costs another one.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1500);
/// A voter announces the assignment unasked, so polling only replaces lost messages and failed voters.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(12);
/// A source that is itself still joining does not answer, so the ledger request is repeated sooner.
const LEDGER_POLL_INTERVAL: Duration = Duration::from_millis(300);
/// After this many unanswered ledger requests the applicant asks the voter.
const MAX_SOURCE_REQUEST_COUNT: usize = 12;
/// A connected source is probably still joining, so only one in this many requests to it counts. A voter could not
/// supply all members of a forming run.
const CONNECTED_SOURCE_DIVISOR: u32 = 4;
const MAX_CONTACT_COUNT: usize = 64;
/// One contact's refusal is final if no other contact contradicts it for this long.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// After this long without progress the applicant also asks its fallback peers, and again at half this interval.
const FALLBACK_DELAY: Duration = Duration::from_secs(10);

/// Reads the invitation with which a node joined from its directory.
pub fn read_stored_invitation(contents: &StoredContents) -> Result<Option<InvitationToken>, RecordError> {
    Ok(contents.read_records(INVITATION_FILE_NAME)?.pop())
}

/// Keeps `invitation` for restarts.
pub(crate) fn store_invitation(environment: &mut Environment, invitation: &InvitationToken) {
    environment.store_record(INVITATION_FILE_NAME, &invitation);
}

enum Progress {
    Unanswered,
    Queued { position: Option<usize> },
    NoVacancy { open_limit: usize },
    Fetching { sources: Vec<PublicKey>, request_count: usize },
    Refused { error: InvitationError, refusers: BTreeSet<PublicKey>, deadline: Instant },
    Exited,
}

pub(crate) struct Applicant {
    run_id: [u8; 32],
    anchor: Option<CommitteeAnchor>,
    pub redemption: Redemption,
    pub claim: MachineClaim,
    genesis: Option<Arc<Genesis>>,
    /// The advisory contents of the introduction that brought `genesis`.
    pub introduction_details: IntroductionDetails,
    /// The first one is being asked.
    contacts: VecDeque<PublicKey>,
    /// The voters that an earlier process knew.
    pub fallback_contacts: Vec<Contact>,
    /// The replicas of a returning member's stage still send it messages.
    pub recent_peers: RecentPeers,
    /// The fallback peers that were last asked for an introduction.
    asked_peers: BTreeSet<PublicKey>,
    fallback_time: Instant,
    /// The contacts that the invitation does not lead to. Anybody can dial this node, so they cannot make it exit.
    untrusted_contacts: BTreeSet<PublicKey>,
    /// The peers that were asked for the ledger.
    ledger_sources: BTreeSet<PublicKey>,
    removal_verifier: RemovalVerifier,
    progress: Progress,
    request_deadline: Instant,
    backoff: Backoff,
    is_request_answered: bool,
    is_join_request_due: bool,
}

impl Applicant {
    pub fn new(environment: &mut Environment, invitation: &InvitationToken, redemption: Redemption) -> Self {
        let mut applicant = Self {
            run_id: invitation.run_id,
            anchor: invitation.anchor.clone(),
            redemption,
            claim: MachineClaim::default(),
            genesis: None,
            introduction_details: IntroductionDetails::default(),
            contacts: VecDeque::new(),
            fallback_contacts: Vec::new(),
            recent_peers: RecentPeers::default(),
            asked_peers: BTreeSet::new(),
            fallback_time: environment.now + FALLBACK_DELAY,
            untrusted_contacts: BTreeSet::new(),
            ledger_sources: BTreeSet::new(),
            removal_verifier: RemovalVerifier::default(),
            progress: Progress::Unanswered,
            request_deadline: environment.now,
            backoff: Backoff::new(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL),
            is_request_answered: false,
            is_join_request_due: false,
        };
        applicant.add_contacts(environment, invitation.contacts.clone());
        applicant.send_request(environment);
        applicant
    }

    /// Puts `contacts` first, in random order, so that many applicants spread over the voters.
    fn add_contacts(&mut self, environment: &mut Environment, mut contacts: Vec<Contact>) {
        contacts.truncate(MAX_CONTACT_COUNT / 2);
        contacts.shuffle(&mut environment.rng);
        for peer in announce_contacts(environment, contacts) {
            self.contacts.retain(|contact| *contact != peer);
            self.contacts.push_front(peer);
        }
        self.contacts.truncate(MAX_CONTACT_COUNT);
    }

    fn send_request(&mut self, environment: &mut Environment) {
        self.request_deadline = environment.now + self.backoff.draw_delay(&mut environment.rng);
        self.is_request_answered = false;
        let Some(mut peer) = self.contacts.front().copied() else { return };
        let message = match &mut self.progress {
            Progress::Fetching { sources, request_count } => {
                if *request_count < MAX_SOURCE_REQUEST_COUNT && !sources.is_empty() {
                    peer = sources[*request_count / 3 % sources.len()];
                    let is_connected = environment.links.get(&peer).is_some_and(|it| it.unreachable_duration.is_zero());
                    *request_count +=
                        usize::from(!is_connected || environment.rng.random_ratio(1, CONNECTED_SOURCE_DIVISOR));
                    self.request_deadline = environment.now + LEDGER_POLL_INTERVAL;
                } else {
                    self.progress = Progress::Unanswered;
                }
                if self.ledger_sources.len() >= MAX_CONTACT_COUNT {
                    self.ledger_sources.pop_first();
                }
                self.ledger_sources.insert(peer);
                AdmissionMessage::LedgerRequest
            }
            _ if self.genesis.is_none() => AdmissionMessage::IntroductionRequest,
            _ => {
                let (redemption, addresses) = (Box::new(self.redemption.clone()), environment.addresses.clone());
                AdmissionMessage::JoinRequest { redemption, addresses, claim: self.claim }
            }
        };
        environment.send_public_message(peer, message);
    }

    pub fn handle_tick(&mut self, environment: &mut Environment) {
        self.ask_fallback_peers(environment);
        let version_check = environment.check_peer_versions(|peer| self.is_trusted(peer));
        match self.progress {
            Progress::Exited => {}
            _ if let Err(error) = version_check => self.request_exit(environment, error.into()),
            Progress::Refused { error, deadline, .. } if environment.now >= deadline => {
                self.request_exit(environment, ExitReason::Refused(error));
            }
            _ if std::mem::take(&mut self.is_join_request_due) => self.send_request(environment),
            _ if environment.now < self.request_deadline => {}
            Progress::Fetching { .. } => self.send_request(environment),
            _ => {
                self.backoff.increase_delay();
                // A voter that answers but cannot get the applicant into the ledger is busy, or cut off from the
                // others.
                let is_stuck =
                    matches!(self.progress, Progress::Queued { position: None }) && self.backoff.is_at_maximum();
                if !self.is_request_answered || is_stuck {
                    self.select_next_contact();
                }
                self.send_request(environment);
            }
        }
    }

    pub fn is_ledger_source(&self, peer: &PublicKey) -> bool {
        self.ledger_sources.contains(peer)
    }

    fn is_trusted(&self, peer: &PublicKey) -> bool {
        self.contacts.contains(peer) && !self.untrusted_contacts.contains(peer)
    }

    /// A former voter can present an outdated voter chain, so other peers are asked only once the contacts have failed.
    fn ask_fallback_peers(&mut self, environment: &mut Environment) {
        let margin = environment.timeout_margin;
        if !matches!(self.progress, Progress::Unanswered | Progress::Queued { position: None }) {
            self.fallback_time = environment.now + FALLBACK_DELAY + margin;
        } else if environment.now >= self.fallback_time {
            self.fallback_time = environment.now + FALLBACK_DELAY / 2 + margin;
            let mut contacts = self.fallback_contacts.clone();
            // A voter's introduction has newer addresses.
            contacts.retain(|contact| self.genesis.is_none() || !self.contacts.contains(&contact.public_key));
            self.asked_peers = announce_contacts(environment, contacts).into_iter().collect();
            self.asked_peers.extend(self.recent_peers.list_peers().filter(|peer| !self.contacts.contains(peer)));
            for peer in &self.asked_peers {
                environment.send_public_message(*peer, AdmissionMessage::IntroductionRequest);
            }
        }
    }

    fn select_next_contact(&mut self) {
        self.contacts.rotate_left(self.contacts.len().min(1));
    }

    pub fn request_exit(&mut self, environment: &mut Environment, reason: ExitReason) {
        self.progress = Progress::Exited;
        environment.outbox.request_exit(reason);
    }

    /// Returns the ledger once an endorsed one arrives that names this node.
    pub fn handle_message(
        &mut self,
        environment: &mut Environment,
        peer: PublicKey,
        message: AdmissionMessage,
    ) -> Option<EndorsedLedger> {
        let is_contact = self.contacts.contains(&peer);
        let is_fetching = matches!(self.progress, Progress::Fetching { .. });
        match message {
            _ if matches!(self.progress, Progress::Exited) => {}
            // A joiner cannot tell a former voter from a present one, so it accepts no unsolicited snapshot.
            AdmissionMessage::Ledger(snapshot) if self.is_ledger_source(&peer) => {
                let ledger = Ledger::from_bytes(&snapshot.bytes).ok()?;
                ledger.find_member_id(&environment.public_key)?;
                match snapshot.verify(environment, &ledger, self.run_id, None) {
                    Ok(()) if self.anchor.as_ref().is_some_and(|anchor| !ledger.continues_anchor(anchor)) => {
                        let reason = "does not continue the committee that the invitation names";
                        environment
                            .reject_message(peer, format_args!("the ledger with index {} {reason}", ledger.index))
                    }
                    Ok(()) => return Some(EndorsedLedger { ledger, endorsement: snapshot.endorsement }),
                    Err(error) => environment.reject_message(peer, error),
                }
            }
            AdmissionMessage::Removed { proposal, .. } => {
                let (identity, terms) = (environment.public_key, Some(self.redemption.terms));
                if self
                    .genesis
                    .as_ref()
                    .is_some_and(|genesis| self.removal_verifier.verify_proposal(genesis, &proposal, identity, terms))
                {
                    self.request_exit(environment, ExitReason::Removed);
                }
            }
            _ if is_fetching => {}
            AdmissionMessage::Introduction { genesis, voters, details }
                if genesis.get_run_id() == self.run_id && (is_contact || self.asked_peers.contains(&peer)) =>
            {
                self.handle_introduction(environment, peer, genesis, voters, *details);
            }
            _ if !is_contact => {}
            AdmissionMessage::Queued { position } => {
                (self.progress, self.is_request_answered) = (Progress::Queued { position }, true);
            }
            AdmissionMessage::NoVacancy { open_limit } => {
                // The request counts as unanswered, so the next one goes to another voter.
                self.progress = Progress::NoVacancy { open_limit };
            }
            AdmissionMessage::Refused(error) if self.is_trusted(&peer) => self.handle_refusal(environment, peer, error),
            AdmissionMessage::Assigned { mut sources } => {
                sources.truncate(MAX_SOURCE_REQUEST_COUNT);
                self.backoff = Backoff::new(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
                self.progress =
                    Progress::Fetching { sources: announce_contacts(environment, sources), request_count: 0 };
                self.send_request(environment);
            }
            _ => {}
        }
        None
    }

    fn handle_introduction(
        &mut self,
        environment: &mut Environment,
        peer: PublicKey,
        genesis: Arc<Genesis>,
        mut voters: Vec<Contact>,
        details: IntroductionDetails,
    ) {
        let is_voter = voters.iter().any(|voter| voter.public_key == peer);
        let is_fallback = self.asked_peers.contains(&peer);
        let is_stored = self.fallback_contacts.iter().any(|contact| contact.public_key == peer);
        if is_stored || self.is_trusted(&peer) {
            voters.iter().for_each(|voter| _ = self.untrusted_contacts.remove(&voter.public_key));
        } else {
            // An untrusted peer must not replace the addresses of the trusted contacts.
            voters.retain(|voter| !self.is_trusted(&voter.public_key));
            self.untrusted_contacts.extend(voters.iter().map(|voter| voter.public_key).chain([peer]));
        }
        self.add_contacts(environment, voters);
        if is_fallback {
            // Any member can answer a returning one, and the voters may be waiting for it.
            self.asked_peers.clear();
            self.contacts.retain(|contact| *contact != peer);
            self.contacts.push_front(peer);
            self.is_join_request_due = true;
        }
        self.untrusted_contacts.retain(|peer| self.contacts.contains(peer));
        if let Some(index) = self.contacts.iter().position(|contact| is_voter && *contact == peer) {
            self.contacts.swap(0, index);
        }
        self.is_request_answered = true;
        if self.genesis.is_none() {
            // Before the next tick spends the invitation, the driver checks the machine and sets the claim.
            environment.outbox.report_genesis(genesis.clone());
            (self.genesis, self.introduction_details, self.is_join_request_due) = (Some(genesis), details, true);
        }
    }

    /// One voter cannot turn an applicant away: the applicant asks another.
    fn handle_refusal(&mut self, environment: &mut Environment, peer: PublicKey, error: InvitationError) {
        if let Progress::Refused { refusers, .. } = &mut self.progress {
            if refusers.insert(peer) {
                self.request_exit(environment, ExitReason::Refused(error));
            }
            return;
        }
        self.progress =
            Progress::Refused { error, refusers: [peer].into(), deadline: environment.now + REFUSAL_TIMEOUT };
        self.select_next_contact();
        self.send_request(environment);
    }

    pub fn get_status(&self) -> Status {
        let activity = match &self.progress {
            Progress::Unanswered if self.genesis.is_none() => {
                format!("joining: none of the invitation's {} contacts has answered yet", self.contacts.len())
            }
            Progress::Unanswered => "joining: waiting for a voter to answer".to_owned(),
            Progress::Queued { position: None } => {
                "joining: waiting for the validators to record the invitation; a voter's status names absent ones"
                    .to_owned()
            }
            Progress::Queued { position: Some(position) } => {
                format!(
                    "joining: at position {position}, waiting for the voters to draw a stage; spare volunteers \
                     wait until the run has formed"
                )
            }
            Progress::NoVacancy { open_limit } => format!("joining: {}", describe_vacancy_wait(*open_limit)),
            Progress::Fetching { .. } => "joining: assigned, copying the ledger".to_owned(),
            Progress::Refused { error, .. } => format!("joining: refused, asking another voter: {error}"),
            Progress::Exited => "not admitted".to_owned(),
        };
        let is_unanswered = matches!(self.progress, Progress::Unanswered) && self.genesis.is_none();
        let advice =
            "if the contacts have left the run, start the node with a new invitation that names current voters";
        let wait_reasons = [activity.clone()].into_iter().chain(is_unanswered.then(|| advice.to_owned())).collect();
        let queue_position = if let Progress::Queued { position } = self.progress { position } else { None };
        Status { wait_reasons, activity, queue_position, ..Status::default() }
    }
}

/// Gives the transport the addresses of `contacts`, and returns their identities without this node's own.
fn announce_contacts(environment: &mut Environment, contacts: Vec<Contact>) -> Vec<PublicKey> {
    let others = contacts.into_iter().filter(|contact| contact.public_key != environment.public_key);
    let announce = |Contact { public_key: peer, addresses }| {
        environment.outbox.set_addresses(peer, addresses);
        peer
    };
    others.map(announce).collect()
}
