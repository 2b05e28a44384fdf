//! The table from handles to resources.

use std::any::Any;
use std::collections::HashMap;

use parking_lot::Mutex;

use crate::compute::handle::{Handle, ReleaseQueue, ResourceKind};
use crate::compute::{Garbage, JobError, StateId};

type Resource = Box<dyn Any + Send>;

/// A job takes a transient resource out of the table, and puts it back if it succeeds. Otherwise the entry stays
/// `None`, which distinguishes a lost resource from one that was never allocated.
#[derive(Default)]
pub(super) struct Resources {
    states: Mutex<HashMap<u64, Resource>>,
    transients: Mutex<HashMap<u64, Option<Resource>>>,
    release_queue: ReleaseQueue,
}

impl Resources {
    pub fn insert_state(&self, state: impl Any + Send) -> StateId {
        let handle = StateId::default();
        self.replace_state(&handle, state);
        handle
    }

    pub fn replace_state(&self, handle: &StateId, state: impl Any + Send) {
        let previous = self.states.lock().insert(handle.register_id(&self.release_queue), Box::new(state));
        drop(previous);
    }

    pub fn get_state<State: Any + Clone>(&self, handle: &StateId) -> Result<State, JobError> {
        let states = self.states.lock();
        let state = states.get(&handle.register_id(&self.release_queue)).and_then(|state| state.downcast_ref());
        state.cloned().ok_or(JobError::MissingResource("state"))
    }

    pub fn insert_transient<Kind: Default>(&self, value: impl Any + Send) -> Handle<Kind> {
        let handle = Handle::default();
        self.put_transient(&handle, value);
        handle
    }

    pub fn put_transient<Kind>(&self, handle: &Handle<Kind>, value: impl Any + Send) {
        self.transients.lock().insert(handle.register_id(&self.release_queue), Some(Box::new(value)));
    }

    /// Returns `None` if no job has used `handle` yet.
    pub fn take_optional<Kind: ResourceKind, T: Any>(&self, handle: &Handle<Kind>) -> Result<Option<T>, JobError> {
        let entry = self.transients.lock().insert(handle.register_id(&self.release_queue), None);
        let downcast = |resource: Option<Resource>| Some(*resource?.downcast().ok()?);
        entry.map(|resource| downcast(resource).ok_or(JobError::MissingResource(Kind::NAME))).transpose()
    }

    pub fn take_transient<Kind: ResourceKind, T: Any>(&self, handle: &Handle<Kind>) -> Result<T, JobError> {
        self.take_optional(handle)?.ok_or(JobError::MissingResource(Kind::NAME))
    }

    pub fn discard_transients(&self) {
        let resources: Vec<_> = self.transients.lock().values_mut().filter_map(Option::take).collect();
        drop(resources);
    }

    pub fn take_garbage(&self) -> Garbage {
        let ids = std::mem::take(&mut *self.release_queue.lock());
        let remove_resource = |id| {
            let state = self.states.lock().remove(&id);
            state.or_else(|| self.transients.lock().remove(&id)?).map(|resource| resource as Box<dyn Send>)
        };
        ids.into_iter().filter_map(remove_resource).collect()
    }

    pub fn count_entries(&self) -> usize {
        let state_count = self.states.lock().len();
        state_count + self.transients.lock().len()
    }
}
