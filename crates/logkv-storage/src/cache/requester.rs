//! The tenant and the request on whose behalf a task reads the cache.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use logkv_runtime::{Instant, QueueLimits, QueuedRequest};

use super::disk::{DISK_QUEUE_LIMITS, batch_disk_reads};

/// The hash of the tenant whose client waits for a read. `None` is the node itself, whose reads are never
/// refused.
pub(super) type Requester = Option<u64>;

type LazyRequest = RefCell<Option<Arc<QueuedRequest>>>;

struct Scope {
    tenant_hash: u64,
    is_refusable: bool,
    /// See [`mark_snapshot_as_old`].
    has_old_snapshot: Cell<bool>,
    /// Each pending read of the disk has a reference to it.
    disk_request: LazyRequest,
    bucket_request: LazyRequest,
}

impl Scope {
    fn get_request(
        &self,
        request: &LazyRequest,
        limits: QueueLimits,
        now: Instant,
    ) -> Arc<QueuedRequest> {
        let current = match request.take() {
            Some(request) if Arc::strong_count(&request) > 1 => request,
            Some(request) => request.renew_if_old(limits, now),
            None => QueuedRequest::new(self.tenant_hash, self.is_refusable, now),
        };
        request.borrow_mut().insert(current).clone()
    }
}

tokio::task_local! {
    static SCOPE: Scope;
}

/// Charges the disk reads, the misses and the cached blocks of `read` to the tenant with `tenant_hash`.
/// They may then fail with [`crate::BucketError::QueueFull`]. Each tier admits or refuses all of them together.
pub fn charge_tenant<F: Future>(tenant_hash: u64, read: F) -> impl Future<Output = F::Output> {
    charge_read(tenant_hash, false, read)
}

/// Like [`charge_tenant`], unless it `is_condition`. The reads of conditions and adds are never refused. They
/// have their own share, so they cause no refusal of the tenant's other reads.
pub fn charge_read<F: Future>(
    tenant_hash: u64,
    is_condition: bool,
    read: F,
) -> impl Future<Output = F::Output> {
    let tenant_hash = if is_condition { !tenant_hash } else { tenant_hash };
    let scope = Scope {
        tenant_hash,
        is_refusable: !is_condition,
        has_old_snapshot: false.into(),
        disk_request: None.into(),
        bucket_request: None.into(),
    };
    SCOPE.scope(scope, batch_disk_reads(read))
}

/// Returns whether the future that [`charge_read`] is polling waits for the disk.
pub fn has_pending_disk_reads() -> bool {
    let is_shared = |request: &Arc<_>| Arc::strong_count(request) > 1;
    SCOPE.try_with(|scope| scope.disk_request.borrow().as_ref().is_some_and(is_shared)) == Ok(true)
}

/// Records that the read in [`charge_read`] is of a snapshot whose files will last, so that its misses may store
/// pieces of them.
pub fn mark_snapshot_as_old() {
    SCOPE.try_with(|scope| scope.has_old_snapshot.set(true)).ok();
}

pub(super) fn has_old_snapshot() -> bool {
    SCOPE.try_with(|scope| scope.has_old_snapshot.get()) == Ok(true)
}

pub(super) fn is_read_refusable() -> bool {
    SCOPE.try_with(|scope| scope.is_refusable).unwrap_or(false)
}

pub(super) fn get_requester() -> Requester {
    SCOPE.try_with(|scope| scope.tenant_hash).ok()
}

/// Returns the request that a read of the disk belongs to. The read holds it until it ends.
pub(super) fn get_disk_request(now: Instant) -> Arc<QueuedRequest> {
    let request =
        SCOPE.try_with(|scope| scope.get_request(&scope.disk_request, DISK_QUEUE_LIMITS, now));
    request.unwrap_or_else(|_| create_unrefusable_request(now))
}

/// Returns the request that a miss belongs to.
pub(super) fn get_bucket_request(
    is_refusable: bool,
    limits: QueueLimits,
    now: Instant,
) -> Arc<QueuedRequest> {
    let get_request =
        |scope: &Scope| is_refusable.then(|| scope.get_request(&scope.bucket_request, limits, now));
    SCOPE.try_with(get_request).ok().flatten().unwrap_or_else(|| create_unrefusable_request(now))
}

fn create_unrefusable_request(now: Instant) -> Arc<QueuedRequest> {
    QueuedRequest::new(get_requester().unwrap_or_default(), false, now)
}
