//! The call that replays a txid range, on a replica or through one.

use std::sync::Arc;
use std::time::Duration;

use futures::stream;
use futures::{StreamExt, TryStreamExt};
use logkv_protocol::limits::STREAM_WINDOW_BYTES;
use logkv_protocol::v1::{self, Scope, point};
use logkv_protocol::validation::validate_selector;
use logkv_protocol::{Error, ErrorCode, KeySelector, Result, Tenant, Txid};
use logkv_runtime::{Instant, ThreadPool};

use super::digests::add_digests;
use super::encoding::EncodedBatch;
use super::replay::{BatchStream, replay_locally};
use super::topics::Topic;
use crate::node::NodeState;
use crate::read::get_point_kind;
use crate::{MemoryPurpose, Session};

/// A replay that starts at a moving floor has this long to get ahead of it. A floor may trail by as much.
const FLOOR_GRACE_PERIOD: Duration = Duration::from_secs(10);

pub(super) fn authorize_topic(
    session: &Session,
    tenant: &str,
    selector: Option<v1::Selector>,
) -> Result<Arc<Topic>> {
    session.check_token()?;
    let selector = KeySelector::from(selector);
    validate_selector(&selector)?;
    let tenant = session.authorize_keys(tenant, Scope::Read, [selector.as_str()])?;
    let stored_name = session.find_stored_name(tenant)?.unwrap_or_else(|| tenant.name.into());
    Ok(Arc::new(Topic { tenant_hash: tenant.hash, tenant: stored_name, selector }))
}

/// Fails unless the stream of `topic` may continue after `position`.
pub(super) fn check_access(session: &Session, topic: &Topic, position: Txid) -> Result<()> {
    session.check_token()?;
    let state = session.get_state();
    state.log.check_view_lease(state.environment.get_instant())?;
    state.check_incarnation(topic.get_tenant(), position)
}

/// Fails if `batch`, of a replay that started at `start`, holds a transaction that has expired since.
pub(super) fn check_batch_retention(
    session: &Session,
    topic: &Topic,
    batch: &EncodedBatch,
    start: Instant,
) -> Result<()> {
    let state = session.get_state();
    match batch.first_txid {
        Some(txid) if state.environment.get_instant() - start > FLOOR_GRACE_PERIOD => {
            state.check_retention(topic.get_tenant(), Txid(txid.0 - 1))
        }
        _ => Ok(()),
    }
}

/// A replay with a `condition_count` is part of a write: it is not billed, and counts as that many reads against
/// its tenant's `reads_per_s`.
pub(super) async fn open_history(
    session: &Session,
    mut request: v1::HistoryRequest,
    condition_count: Option<u32>,
) -> Result<BatchStream> {
    let context = session.take_forwarded_context(&mut request.tenant);
    let condition_count = condition_count.or(context.condition_count);
    let topic = authorize_topic(session, &request.tenant, request.selector.clone())?;
    // The forwarding node's client takes an `unauthenticated` call for a failure of this node.
    context.check_incarnation(topic.get_tenant()).map_err(|error| {
        replace_code(error, ErrorCode::Unauthenticated, ErrorCode::PermissionDenied)
    })?;
    // This node signs, so the replica need not be of a release with digests.
    let digest_options = request.digest.take();
    let omits_transactions = digest_options.as_ref().is_some_and(|each| each.omits_transactions);
    let batches = start_history(session, topic.clone(), request, condition_count);
    let batches = session.get_state().limit_wait(batches).await?;
    let start = session.get_state().environment.get_instant();
    let batches = match digest_options {
        Some(options) => add_digests(session, &topic, options, batches)?,
        None => batches,
    };
    let (session, mut resume_txid) = (session.clone(), None);
    let batches = batches.map(move |batch| {
        let batch = batch.and_then(|batch| {
            check_access(&session, &topic, resume_txid.map_or(batch.resume_txid, Txid))?;
            check_batch_retention(&session, &topic, &batch, start)?;
            if condition_count.is_none() {
                let read_count = resume_txid.is_none().into();
                session.count_reads(topic.get_tenant(), read_count, batch.transactions.len());
            }
            Ok(batch)
        });
        batch.inspect(|batch| resume_txid = Some(batch.resume_txid.0)).map_err(|mut error| {
            error.resume_txid = resume_txid;
            error
        })
    });
    // After the checks and the usage, which need the transactions.
    let omit_transactions = move |batch: EncodedBatch| match omits_transactions {
        true => EncodedBatch { digest: batch.digest.clone(), ..batch.to_progress_mark() },
        false => batch,
    };
    Ok(end_after_error(batches.map_ok(omit_transactions)))
}

async fn start_history(
    session: &Session,
    topic: Arc<Topic>,
    request: v1::HistoryRequest,
    condition_count: Option<u32>,
) -> Result<BatchStream> {
    let state = session.get_state();
    state.prepare_routes(get_point_kind(&request.through)).await?;
    if session.should_forward(topic.tenant_hash).await {
        // The replica sends a window ahead of a client that does not read.
        let account = session.get_memory_account(MemoryPurpose::Forwarding, &topic.tenant);
        account.wait_for_capacity(&state.environment).await;
        let reservation = account.reserve_bytes(STREAM_WINDOW_BYTES as usize);
        let memory = session.get_memory_account(MemoryPurpose::Changes, &topic.tenant);
        let tenant = session.format_forwarded_name(topic.get_tenant(), condition_count);
        let request = v1::HistoryRequest { tenant, ..request };
        let upstream =
            (state.routing.peers.history(request), state.environment.clone(), memory, reservation);
        let mut batches = stream::try_unfold(upstream, async |mut upstream| {
            let (batches, environment, memory, _) = &mut upstream;
            let batch = batches.try_next().await.map_err(|error| {
                replace_code(error, ErrorCode::PermissionDenied, ErrorCode::Unauthenticated)
            })?;
            memory.wait_for_capacity(environment).await;
            Ok(batch.map(|batch| (batch.into(), upstream)))
        })
        .boxed();
        let first = batches.try_next().await?;
        return Ok(stream::iter(first.map(Ok)).chain(batches).boxed());
    }
    state.admission.admit_task(topic.tenant_hash, 1)?;
    state.check_read_rate(topic.get_tenant(), condition_count.unwrap_or(1).into())?;
    let (after, through) = (get_point_kind(&request.after), get_point_kind(&request.through));
    let (after, through) = resolve_range(state, topic.get_tenant(), after, through).await?;
    let first = EncodedBatch::create_progress_mark(after);
    let batches = replay_locally(session, &topic, (after, through), ThreadPool::Background);
    Ok((stream::iter([Ok(first)]).chain(batches))
        .map_ok(move |batch| EncodedBatch { through_txid: Some(through), ..batch })
        .boxed())
}

/// Returns the retained txids that the points name, by default the floor of `tenant` and the latest txid.
pub(crate) async fn resolve_range(
    state: &NodeState,
    tenant: Tenant<'_>,
    after_point: Option<&point::Kind>,
    through_point: Option<&point::Kind>,
) -> Result<(Txid, Txid)> {
    // `after` is resolved first, so that a time or a txid up to the present is not above `through`.
    let after = match after_point {
        Some(_) => Some(state.resolve_tenant_point(tenant, "after", after_point).await?),
        None => None,
    };
    let through = state.resolve_tenant_point(tenant, "through", through_point).await?;
    let after = after.unwrap_or_else(|| state.get_floor_txid(tenant).min(through));
    if after > through && through_point.is_none() {
        // `after` was read from a durable segment that the sequencer has not committed yet.
        return Err(Error::unavailable(format!(
            "after {after} is not committed yet; the latest txid is {through}"
        )));
    }
    if after > through {
        return Err(Error::invalid_argument(format!("after {after} is above through {through}")));
    }
    if after_point.is_some() {
        state.check_point_retention(tenant, after_point, after).await?;
    }
    state.check_point_retention(tenant, through_point, through).await?;
    Ok((after, through))
}

fn replace_code(mut error: Error, old_code: ErrorCode, new_code: ErrorCode) -> Error {
    if error.get_code() == old_code {
        error.set_code(new_code);
    }
    error
}

fn end_after_error(
    batches: impl futures::Stream<Item = Result<EncodedBatch>> + Send + Unpin + 'static,
) -> BatchStream {
    stream::try_unfold(batches, |mut batches| async move {
        Ok(batches.try_next().await?.map(|batch| (batch, batches)))
    })
    .boxed()
}
