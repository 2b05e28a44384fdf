//! Suspends a node at a protocol event, so that `local` can inject a fault at exactly that point.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use shapeshift_protocol::{Event, PublicKey};

use crate::control::Connection;

/// Matches the events that contain all of its fields. Nested tables match in the same way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EventFilter(Map<String, Value>);

/// A filter that no event can match.
#[derive(Debug, thiserror::Error)]
#[error("invalid event filter {filter}: {reason}")]
pub struct InvalidFilterError {
    filter: Value,
    reason: String,
}

impl EventFilter {
    /// Checks that the filter names an existing event.
    pub fn validate(&self) -> Result<(), InvalidFilterError> {
        let name = self.0.get("event");
        let reason = match serde_json::from_value::<Event>(serde_json::json!({ "event": name })) {
            _ if !name.is_some_and(Value::is_string) => "`event` must be the name of an event".to_owned(),
            Err(error) if error.to_string().starts_with("unknown variant") => error.to_string(),
            _ => return Ok(()),
        };
        Err(InvalidFilterError { filter: self.0.clone().into(), reason })
    }
}

fn contains_fields(value: &Value, fields: &Map<String, Value>) -> bool {
    fields.iter().all(|(name, expected)| match expected {
        Value::Object(nested_fields) => contains_fields(&value[name], nested_fields),
        _ => value[name] == *expected,
    })
}

/// The events at which a node asks its supervisor for permission to continue.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Breakpoints {
    /// The directory of the supervisor's control socket.
    pub supervisor_directory: PathBuf,
    /// The filter of each fault, by its index in the scenario.
    pub filters: BTreeMap<usize, EventFilter>,
}

/// Sent to the supervisor. It replies with the fault indices that no longer need a breakpoint.
#[derive(Debug, Serialize, Deserialize)]
pub struct BreakpointHit {
    /// The suspended node.
    pub identity: PublicKey,
    /// The faults whose filters match the event.
    pub fault_indices: Vec<usize>,
}

impl Breakpoints {
    pub(crate) fn match_event(&self, identity: PublicKey, event: &Event) -> Option<BreakpointHit> {
        if self.filters.is_empty() {
            return None;
        }
        let value = serde_json::to_value(event).ok()?;
        let matches = self.filters.iter().filter(|(_, filter)| contains_fields(&value, &filter.0));
        let fault_indices: Vec<_> = matches.map(|(fault_index, _)| *fault_index).collect();
        (!fault_indices.is_empty()).then_some(BreakpointHit { identity, fault_indices })
    }

    /// Waits until the supervisor has handled `hit`. Without a supervisor the breakpoints are dropped.
    pub(crate) async fn wait_for_supervisor(&mut self, hit: BreakpointHit) {
        let reply = async {
            let mut connection = Connection::connect(&self.supervisor_directory).await?;
            connection.write_frame(&hit).await?;
            connection.read_frame::<Vec<usize>>().await
        };
        let finished_indices = reply.await.unwrap_or(hit.fault_indices);
        self.filters.retain(|fault_index, _| !finished_indices.contains(fault_index));
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use shapeshift_protocol::version::Position;

    use super::*;

    fn parse_filter(value: Value) -> EventFilter {
        serde_json::from_value(value).unwrap()
    }

    #[test]
    fn matches_a_subset_of_nested_fields() {
        let filters = [
            json!({ "event": "save_proposed" }),
            json!({ "event": "save_proposed", "position": { "step": 4 } }),
            json!({ "event": "save_proposed", "position": { "step": 5 } }),
            json!({ "event": "saved" }),
        ];
        let filters = filters.into_iter().map(parse_filter).enumerate().collect();
        let event = Event::SaveProposed { position: Position { step: 4, epoch: 1 }, is_rotation: false };
        let hit = Breakpoints { filters, ..Breakpoints::default() }.match_event(PublicKey([0; 32]), &event);
        assert_eq!(hit.unwrap().fault_indices, [0, 1]);
    }

    #[test]
    fn refuses_an_unknown_event_name() {
        parse_filter(json!({ "event": "saved" })).validate().unwrap();
        assert!(parse_filter(json!({ "event": "svaed" })).validate().unwrap_err().to_string().contains("svaed"));
        assert!(parse_filter(json!({ "step": 1 })).validate().is_err());
    }
}
