//! The operator's call that reads the usage. The sequencer has the totals.

use logkv_log::usage::Hour;
use logkv_log::wire::{UsageCall, UsageQuery};
use logkv_protocol::limits::MAX_STORED_TENANT_BYTES;
use logkv_protocol::validation::parse_page_limit;
use logkv_protocol::{Error, Result, Tenant, Timestamp, Txid, v1};

use crate::Session;

/// Returns the first hour and the end, exclusive, of the hours that start in the period of `request`.
fn parse_period(request: &v1::GetUsageRequest, now: Timestamp) -> Result<[Hour; 2]> {
    let parse_time = |name: &str, text: &str| {
        let time = (!text.is_empty()).then(|| Timestamp::parse(text, now)).transpose();
        time.map_err(|error| Error::invalid_argument(format!("{name}: {}", error.message)))
    };
    let to_time = parse_time("to_time", &request.to_time)?.unwrap_or(Timestamp(now.0 + 1));
    let last_time = Timestamp(to_time.0.saturating_sub(1)).min(now);
    let from_time =
        parse_time("from_time", &request.from_time)?.unwrap_or(last_time.get_month_start());
    let hours = [from_time, to_time].map(Hour::round_up);
    if hours[0] >= hours[1] {
        return Err(Error::invalid_argument(format!(
            "no hour starts from from_time {from_time} to before to_time {to_time}; usage is by \
             whole UTC hours"
        )));
    }
    Ok(hours)
}

/// Returns the period and the previous stored name.
fn parse_cursor(cursor: &str) -> Result<([Hour; 2], &str)> {
    let mut parts = cursor.splitn(3, '.');
    let mut parse_hour = || parts.next()?.parse().ok().map(Hour);
    match (parse_hour(), parse_hour(), parts.next()) {
        (Some(from), Some(to), Some(name))
            if from < to && name.len() <= MAX_STORED_TENANT_BYTES =>
        {
            Ok(([from, to], name))
        }
        _ => Err(Error::invalid_argument("cursor is not a next_cursor that a usage page returned")),
    }
}

impl Session {
    /// Raises each `last_txid` to that in the usage, since the index drops a delete with its next image.
    pub(crate) async fn raise_last_txids(&self, summaries: &mut [v1::TenantSummary]) -> Result<()> {
        let (log, settings) =
            (&self.get_state().log, self.get_state().log.get_view().settings.clone());
        if summaries.is_empty() || self.is_forwarded() {
            return Ok(());
        }
        let get_stored_name = |summary: &v1::TenantSummary| {
            let tenant = Tenant::from_stored_name(&summary.tenant);
            let name = tenant.create_stored_name(settings.get_tenant_state(tenant).incarnation);
            name.map_or_else(|| summary.tenant.clone(), String::from)
        };
        let names = Vec::from_iter(summaries.iter().map(get_stored_name));
        let txids: Vec<Txid> = log.send_usage_call(UsageCall::ReadLastTxids(names)).await?;
        let (upper_bounds, known_txids) = txids.split_at(summaries.len().min(txids.len()));
        for (index, (summary, upper_bound)) in summaries.iter_mut().zip(upper_bounds).enumerate() {
            let known_txid = summary.last_txid.max(known_txids.get(index).unwrap_or(upper_bound).0);
            summary.last_txid = known_txid.max(upper_bound.0);
            summary.last_known_txid = Some(known_txid).filter(|txid| *txid < summary.last_txid);
        }
        Ok(())
    }

    /// Reads one page of the usage of all tenants, or of one name.
    pub async fn get_usage(&self, request: v1::GetUsageRequest) -> Result<v1::GetUsageResponse> {
        self.authorize_all_tenants()?;
        request.tenant.as_deref().map(Tenant::parse).transpose()?;
        let (state, limit) = (self.get_state(), parse_page_limit(request.limit)?);
        let ([from_hour, to_hour], previous_name) = match request.cursor.as_str() {
            "" => (parse_period(&request, state.get_time())?, ""),
            cursor => parse_cursor(cursor)?,
        };
        let (previous_name, tenant) = (previous_name.to_owned(), request.tenant);
        let query = UsageQuery { from_hour, to_hour, tenant, previous_name, limit };
        let mut page: Box<v1::GetUsageResponse> =
            state.log.send_usage_call(UsageCall::ReadPage(query)).await?;
        let create_cursor = |name| format!("{}.{}.{name}", from_hour.0, to_hour.0);
        page.next_cursor = page.next_cursor.take().map(create_cursor);
        Ok(*page)
    }
}
