//! Asks a run's contacts whether their ledgers would accept a token, without spending it.

use serde::{Deserialize, Serialize};
use shapeshift_protocol::Ledger;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::{ApplicationToken, InvitationError, Redemption};

use super::client::send_request;
use super::{Reply, Request};
use crate::contact_client::ContactClient;
use crate::start::StartOptions;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum TokenQuery {
    Application(String),
    /// `identity` is the one that would join. The redemption has no bearer signature.
    Invitation {
        identity: PublicKey,
        redemption: Box<Redemption>,
    },
}

/// Returns why `identity` cannot join with the signed invitation in `redemption`.
pub(super) fn check_admission(
    ledger: &Ledger,
    identity: PublicKey,
    redemption: &Redemption,
    now: u64,
) -> Result<(), InvitationError> {
    let terms = redemption.terms;
    terms.check_expiry(now)?;
    // A candidate's invitation counts as spent during its draw.
    if !ledger.admission.candidates.iter().any(|it| it.terms == terms && it.contact.public_key == identity) {
        ledger.check_spendable(identity, &terms)?;
        ledger.check_operator(identity, &terms, now)?;
    }
    Ok(())
}

pub(super) fn answer_query(ledger: &Ledger, query: TokenQuery, now: u64) -> Reply {
    let result = match query {
        TokenQuery::Application(text) => (text.parse::<ApplicationToken>().map_err(|error| error.to_string()))
            .and_then(|token| token.check_validity(ledger, now).map_err(|error| error.to_string())),
        TokenQuery::Invitation { identity, redemption } => {
            let has_joined = ledger.find_member_id(&identity).is_some_and(|member_id| {
                ledger.admission.has_invitation(member_id, redemption.terms)
                    && !ledger.admission.removals.contains_key(&member_id)
            });
            // The signatures come first, so that a stranger learns nothing about the members.
            let check_invitation = || {
                ledger.verify_invitation_signatures(&redemption)?;
                check_admission(ledger, identity, &redemption, now)
            };
            if has_joined { Ok(()) } else { check_invitation().map_err(|error| error.to_string()) }
        }
    };
    Reply::TokenChecked { ledger_index: ledger.index, refusal: result.err() }
}

/// Returns the verdict of the contact with the newest ledger on the token of `options`, or `None` without a token or a
/// reply. `node_identity` is that of an existing node, which may have spent the invitation itself.
pub(crate) async fn query_token_refusal(
    client: &mut ContactClient,
    options: &StartOptions,
    node_identity: Option<PublicKey>,
) -> Option<Result<(), String>> {
    let query = match &options.settings.application_token {
        Some(text) => TokenQuery::Application(text.clone()),
        None => {
            let token = options.invitation.as_ref()?;
            let identity = node_identity.unwrap_or(options.secret_key.get_public_key());
            // A vetted invitation names its identity.
            let identity = if token.redeem(identity).is_ok() { identity } else { token.get_terms().key };
            TokenQuery::Invitation { identity, redemption: Box::new(token.create_unbound_redemption()) }
        }
    };
    let replies = send_request(client, &Request::CheckToken(query)).await.into_iter();
    let verdicts = replies.filter_map(|reply| match reply {
        Reply::TokenChecked { ledger_index, refusal } => Some((ledger_index, refusal)),
        _ => None,
    });
    verdicts.max().map(|(_, refusal)| refusal.map_or(Ok(()), |reason| Err(reason.escape_debug().to_string())))
}
