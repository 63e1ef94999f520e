//! The resolution of a request's points to committed txids.

use logkv_protocol::v1::{Point, point};
use logkv_protocol::validation::parse_txid;
use logkv_protocol::{Error, ErrorCode, Result, Tenant, Timestamp, Txid};

use crate::node::NodeState;

/// Returns what `point` names, or `None` if it is absent or empty.
pub(crate) fn get_point_kind(point: &Option<Point>) -> Option<&point::Kind> {
    point.as_ref()?.kind.as_ref()
}

impl NodeState {
    /// Returns the committed txid that the parameter `name` names, which is the latest if `kind` is
    /// absent. The caller applies the timeout, and checks the retention floor.
    async fn resolve_point(&self, name: &str, kind: Option<&point::Kind>) -> Result<Txid> {
        match kind {
            None => {
                self.log.require_sequencers()?;
                Ok(self.log.request_barrier().await)
            }
            Some(point::Kind::Time(time)) => self.resolve_time_text(time).await,
            Some(point::Kind::Txid(txid)) => {
                let txid = parse_txid(name, *txid)?;
                self.log.confirm_txid(txid).await?;
                Ok(txid)
            }
        }
    }

    /// A relative time is never in the future. If a sequencer refuses one, the node has taken it from a predecessor's
    /// clock that led, and takes it again.
    async fn resolve_time_text(&self, text: &str) -> Result<Txid> {
        let mut time = Timestamp::parse(text, self.get_time())?;
        loop {
            let error = match self.log.resolve_time(time).await {
                Err(error) if error.get_code() == ErrorCode::InvalidArgument => error,
                outcome => return outcome,
            };
            let refused_time =
                std::mem::replace(&mut time, Timestamp::parse(text, self.get_time())?);
            if time == refused_time {
                return Err(error);
            }
        }
    }

    /// Like [`Self::resolve_point`], but refuses a time below the floor of `tenant` with that floor and
    /// its time. The sequencer compares a time only with the store's floor.
    pub async fn resolve_tenant_point(
        &self,
        tenant: Tenant<'_>,
        name: &str,
        kind: Option<&point::Kind>,
    ) -> Result<Txid> {
        let outcome = self.resolve_point(name, kind).await;
        if outcome.as_ref().is_err_and(|error| error.retention_floor_txid.is_some()) {
            // The error names txids as readable, which needs a current floor.
            self.log.check_view_lease(self.environment.get_instant())?;
        }
        let Some(point::Kind::Time(time)) = kind else {
            return outcome.map_err(|mut error| {
                // The floor may have passed the gap that the txid is in.
                let floor_txid = self.get_floor_txid(tenant).0;
                if error.previous_txid.take_if(|txid| *txid < floor_txid).is_some() {
                    error.retention_floor_txid = Some(floor_txid.max(error.retention_floor_txid()));
                }
                error
            });
        };
        let txid =
            outcome.as_ref().map_or_else(|error| error.retention_floor_txid, |txid| Some(txid.0));
        let floor_txid = self.get_floor_txid(tenant);
        if txid.is_none_or(|txid| txid >= floor_txid.0) {
            return outcome;
        }
        let error = Error::history_expired(format_args!("time {time}"), floor_txid);
        Err(self.add_earliest_time(kind, error).await)
    }

    /// Adds the time of the floor to `error`, if that is `history_expired` and `lowest_point` is a
    /// time. The floor can pass a time after its resolution.
    pub async fn add_earliest_time(
        &self,
        lowest_point: Option<&point::Kind>,
        error: Error,
    ) -> Error {
        match (lowest_point, error.retention_floor_txid) {
            (Some(point::Kind::Time(_)), Some(floor_txid)) => {
                match self.log.find_commit_time(Txid(floor_txid)).await {
                    Ok(earliest_time) => error.with_earliest_time(earliest_time),
                    Err(lookup_error) => lookup_error,
                }
            }
            _ => error,
        }
    }

    /// Like [`Self::check_retention`], for the `txid` to which `kind` has resolved.
    pub async fn check_point_retention(
        &self,
        tenant: Tenant<'_>,
        kind: Option<&point::Kind>,
        txid: Txid,
    ) -> Result<()> {
        match self.check_retention(tenant, txid) {
            Ok(()) => Ok(()),
            Err(error) => Err(self.add_earliest_time(kind, error).await),
        }
    }

    /// Without a sequencer, loads the shards from the bucket if `upper_point` is a txid, so that the
    /// request can be routed. The caller applies the timeout.
    pub async fn prepare_routes(&self, upper_point: Option<&point::Kind>) -> Result<()> {
        match upper_point {
            Some(point::Kind::Txid(txid)) if self.log.get_view().shards.is_empty() => {
                match self.log.confirm_txid(Txid(*txid)).await {
                    // The point's resolution refuses a skipped txid, with the floor of its tenant.
                    Err(error) if error.previous_txid.is_some() => Ok(()),
                    outcome => outcome,
                }
            }
            _ => Ok(()),
        }
    }
}
