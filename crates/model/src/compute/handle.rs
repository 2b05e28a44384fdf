//! Reference-counted names for the resources of a backend.
//!
//! A job holds clones of the handles that it names, and the last clone to be dropped releases the resource. A resource
//! therefore can neither outlive its handles nor be used after its release.

use std::marker::PhantomData;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;

/// The IDs whose handles were all dropped.
pub(super) type ReleaseQueue = Arc<Mutex<Vec<u64>>>;

struct Registration {
    id: u64,
    release_queue: ReleaseQueue,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.release_queue.lock().push(self.id);
    }
}

/// The type of resource that a handle names.
pub trait ResourceKind {
    const NAME: &'static str;
}

/// Names one resource. `default` returns a new name, which the first job that writes to it binds to its backend.
#[derive(Clone, Default)]
pub struct Handle<Kind>(Arc<OnceLock<Registration>>, PhantomData<Kind>);

/// A handle that does not keep its resource alive.
pub struct WeakHandle<Kind>(Weak<OnceLock<Registration>>, PhantomData<Kind>);

impl<Kind> Handle<Kind> {
    pub fn downgrade(&self) -> WeakHandle<Kind> {
        WeakHandle(Arc::downgrade(&self.0), PhantomData)
    }

    /// Returns an ID that is unique in the process. The first call selects the queue that receives it on release.
    pub(super) fn register_id(&self, release_queue: &ReleaseQueue) -> u64 {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let create_registration =
            || Registration { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), release_queue: release_queue.clone() };
        self.0.get_or_init(create_registration).id
    }
}

impl<Kind> WeakHandle<Kind> {
    pub fn upgrade(&self) -> Option<Handle<Kind>> {
        Some(Handle(self.0.upgrade()?, PhantomData))
    }
}

impl<Kind> PartialEq for Handle<Kind> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

macro_rules! define_handles {
    ($($(#[$documentation:meta])* $handle:ident = $kind:ident($name:literal);)*) => {$(
        #[derive(Clone, Default)]
        pub struct $kind;

        impl ResourceKind for $kind {
            const NAME: &'static str = $name;
        }

        $(#[$documentation])*
        pub type $handle = Handle<$kind>;
    )*};
}

define_handles! {
    /// One immutable version of a stage: weights and optimizer state.
    StateId = StateKind("state");
    /// What a forward pass recorded for its backward pass, which consumes it.
    TapeId = TapeKind("tape");
    /// The operands of one microbatch's weight gradients. Accumulation consumes them.
    WeightTapeId = WeightTapeKind("weight tape");
    /// A sum of weight gradients. It starts at zero.
    GradientSumId = GradientSumKind("gradient sum");
    /// An update of which the leading matrices are done. It starts with none.
    UpdateId = UpdateKind("partial update");
    /// One sequence's key-value cache. It starts empty.
    CacheId = CacheKind("key-value cache");
}
