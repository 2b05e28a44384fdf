//! The applicant's and the reviewer's requests to the members that keep a queue.

use std::collections::BTreeMap;
use std::time::Duration;

use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::identity::{PublicKey, SecretKey};
use shapeshift_protocol::ledger::admission::{ApplicationToken, InvitationToken};

use super::{
    Application, ApplicationState, CONCURRENT_APPROVAL_ERROR, Decision, MAX_DECISION_COUNT, REVIEW_DOMAIN, Reply,
    Request, decode_message, encode_message,
};
use crate::contact_client::ContactClient;
use crate::error::NodeError;
use crate::start::StartOptions;

/// An applicant's polls slow down from the first to the second.
const POLL_INTERVALS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
/// A long queue takes seconds to verify and to send, and a repeated request would repeat that.
const RETRY_INTERVAL: Duration = Duration::from_secs(4);

pub(super) async fn send_request(client: &mut ContactClient, request: &Request) -> Vec<Reply> {
    let id = rand::random();
    let decode_reply = |bytes: &bytes::Bytes| decode_message(bytes).filter(|reply| reply.0 == id).map(|(_, it)| it);
    client.query_contacts(encode_message(id, request), RETRY_INTERVAL, decode_reply).await.into_values().collect()
}

/// Applies with the token and the name in `options.settings`, and returns the approved invitation. Returns `None` if
/// `interruption` ends first. In both cases it has closed its connections.
pub async fn wait_for_approval(
    options: &StartOptions,
    report_activity: impl Fn(String),
    interruption: impl Future<Output = ()>,
) -> Result<Option<InvitationToken>, NodeError> {
    let mut client = ContactClient::bind(options).await?;
    let result = tokio::select! {
        result = poll_application(&mut client, options, report_activity) => result.map(Some),
        () = interruption => Ok(None),
    };
    client.network.close().await;
    result
}

async fn poll_application(
    client: &mut ContactClient,
    options: &StartOptions,
    report_activity: impl Fn(String),
) -> Result<InvitationToken, NodeError> {
    let (settings, identity) = (&options.settings, options.secret_key.get_public_key());
    let (token, name) = (settings.application_token.clone(), settings.applicant_name.clone());
    let (token, name, invitation) = (token.unwrap_or_default(), name.unwrap_or_default(), settings.invitation.clone());
    let anchor = token.parse::<ApplicationToken>().ok().and_then(|token| token.anchor);
    let request = Request::Apply { token, name, invitation };
    let (run_id, contacts) = options.get_run_contacts()?;
    let parse_invitation = |text: &str| {
        text.parse::<InvitationToken>().ok().filter(|token| token.run_id == run_id && token.redeem(identity).is_ok())
    };
    let mut poll_interval = POLL_INTERVALS[0];
    let result = loop {
        let (mut states, mut refusals, mut deferral) = (Vec::new(), Vec::new(), None);
        for reply in send_request(client, &request).await {
            match reply {
                Reply::Application(state) => states.push(state),
                Reply::Refused(reason) => refusals.push(reason),
                Reply::Deferred(reason) => deferral = Some(reason),
                Reply::Queue(_) | Reply::Decided(_) | Reply::TokenChecked { .. } => {}
            }
        }
        let activity = match (states.into_iter().max(), deferral, refusals.pop()) {
            (Some(ApplicationState::Approved { invitation } | ApplicationState::Joined { invitation }), ..) => {
                match parse_invitation(&invitation) {
                    Some(token) => break Ok(token),
                    None => "a contact has sent an invalid invitation".to_owned(),
                }
            }
            (Some(ApplicationState::Rejected), ..) => break Err("a founder has rejected it".to_owned()),
            (Some(state), ..) => format!("{state}; tell the founders that {identity} is your key"),
            (None, Some(reason), _) => reason.escape_debug().to_string(),
            (None, None, Some(reason)) => break Err(reason.escape_debug().to_string()),
            // A member whose contacts have all left returns through the members that dial it.
            (None, None, None) => match settings.invitation.as_deref().and_then(parse_invitation) {
                Some(token) => break Ok(token),
                None => format!("none of the token's {} contacts has answered", contacts.len()),
            },
        };
        report_activity(format!("applying: {activity}"));
        tokio::time::sleep(poll_interval).await;
        poll_interval = POLL_INTERVALS[1].min(poll_interval.mul_f64(1.1));
    };
    let mut token = result.map_err(NodeError::ApplicationRefused)?;
    // The node trusts the relays of its invitation, whose contacts nobody signs. The same holds for its anchor.
    (token.contacts, token.anchor) = (contacts.to_vec(), anchor);
    Ok(token)
}

/// A founder's or a vetter's connections to the members that keep a queue.
pub struct ReviewSession {
    client: ContactClient,
    reviewer: PublicKey,
    signature: shapeshift_protocol::identity::Signature,
}

impl ReviewSession {
    /// Connects from a temporary identity, because `reviewer` may also be the key of a running node.
    pub async fn connect(run_id: [u8; 32], contacts: Vec<Contact>, reviewer: &SecretKey) -> Result<Self, NodeError> {
        let client = ContactClient::bind_temporary(run_id, contacts).await?;
        let signature = reviewer.sign(REVIEW_DOMAIN, &(run_id, PublicKey(client.network.get_local_id())));
        Ok(Self { client, reviewer: reviewer.get_public_key(), signature })
    }

    /// Fails unless a contact accepts the request.
    async fn send_review(&mut self, decisions: Vec<(PublicKey, Decision)>) -> Result<Vec<Reply>, NodeError> {
        let request = Request::Review { reviewer: self.reviewer, signature: self.signature, decisions };
        let (mut replies, mut failure) = (Vec::new(), "no contact of the run has answered".to_owned());
        for reply in send_request(&mut self.client, &request).await {
            match reply {
                Reply::Refused(reason) | Reply::Deferred(reason) => failure = reason.escape_debug().to_string(),
                reply => replies.push(reply),
            }
        }
        if replies.is_empty() { Err(NodeError::Refused(failure)) } else { Ok(replies) }
    }

    /// Returns the union of the contacts' queues, oldest first.
    pub async fn list_applications(&mut self) -> Result<Vec<Application>, NodeError> {
        let mut applications = BTreeMap::<PublicKey, Application>::new();
        for reply in self.send_review(Vec::new()).await? {
            for other in if let Reply::Queue(queue) = reply { queue } else { Vec::new() } {
                let merged = applications.entry(other.identity).or_insert_with(|| other.clone());
                if !merged.name.split(" | ").any(|name| name == other.name) && merged.name != other.name {
                    merged.name = format!("{} | {}", merged.name, other.name);
                }
                merged.applied_at = merged.applied_at.min(other.applied_at);
                merged.address = merged.address.or(other.address);
                merged.state = other.state.max(merged.state.clone());
                merged.founder_state = other.founder_state.max(merged.founder_state.clone());
                merged.members = merged.members.max(other.members);
                merged.applicants = merged.applicants.max(other.applicants);
            }
        }
        let mut applications = Vec::from_iter(applications.into_values());
        applications.sort_by_key(|application| application.applied_at);
        Ok(applications)
    }

    /// Returns the decisions that no contact has stored, or that conflict with one that a contact has, each with a reason.
    pub async fn send_decisions(
        &mut self,
        decisions: &[(PublicKey, Decision)],
    ) -> Result<Vec<(PublicKey, String)>, NodeError> {
        let mut failures = Vec::new();
        for batch in decisions.chunks(MAX_DECISION_COUNT) {
            let replies = self.send_review(batch.to_vec()).await?;
            for (identity, _) in batch {
                let find_reason = |reply: &Reply| match reply {
                    Reply::Decided(failures) => failures.iter().find(|it| it.0 == *identity).map(|it| it.1.clone()),
                    _ => Some("the reply is invalid".to_owned()),
                };
                // A contact that has the application says more than "it has not applied".
                let reasons: Option<Vec<_>> = replies.iter().map(find_reason).collect();
                let reason = reasons.and_then(|reasons| reasons.into_iter().max_by_key(String::len));
                // Concurrent approvals may each be the first at another contact.
                let conflict = replies.iter().filter_map(find_reason).find(|it| it == CONCURRENT_APPROVAL_ERROR);
                let reason = conflict.or(reason);
                failures.extend(reason.map(|reason| (*identity, reason.escape_debug().to_string())));
            }
        }
        Ok(failures)
    }

    pub async fn close(self) {
        self.client.network.close().await;
    }
}
