//! The cases: requests that no interface is tied to, with the size of each right answer.

use std::iter::Sum;

use anyhow::Result;
use logkv_client::Client;
use serde::{Deserialize, Serialize};

use crate::dataset::{Dataset, SMALL_VALUE_BYTES, UPDATED_KEY_COUNT, format_key};

/// The distinct requests of a case that picks keys at random.
const RANDOM_REQUEST_COUNT: usize = 20_000;
const SHORT_SCAN_ROWS: usize = 20;
const LIVE_WATCH_ROWS: usize = 200;
/// Bounds the callers of a case by the bytes that they have in flight.
const MAX_BYTES_IN_FLIGHT: usize = 64 << 20;
const MIN_CALLER_LIMIT: usize = 4;
/// Bounds the growth of the cluster in one measurement.
const MAX_WRITTEN_BYTES: usize = 32 << 20;
/// What a row counts as beside its value, in both bounds.
const ROW_OVERHEAD_BYTES: usize = 100;

#[derive(Clone, Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Request {
    /// The empty handler: `/livez`, or the gRPC health check.
    Empty,
    Get {
        key: String,
        as_of: Option<u64>,
    },
    BatchGet {
        keys: Vec<String>,
    },
    /// One page of `limit` rows, or without a limit all pages.
    Scan {
        start_after: String,
        end_before: String,
        reverse: bool,
        limit: Option<u32>,
    },
    Diff {
        from: u64,
    },
    History {
        key: Option<String>,
    },
    /// Ends after `transaction_count` transactions, which have `row_count` changes.
    Watch {
        after: Option<u64>,
        transaction_count: usize,
        row_count: usize,
    },
    Put {
        key: String,
        value_size_bytes: usize,
    },
    /// Adds 1 to each key, in one transaction.
    Add {
        keys: Vec<String>,
    },
    ExpiringPut {
        key: String,
        value_size_bytes: usize,
        ttl_ms: u64,
    },
    Transaction {
        keys: Vec<String>,
        value_size_bytes: usize,
    },
    Import {
        row_count: usize,
        value_size_bytes: usize,
    },
    Export {
        is_history: bool,
    },
}

/// The rows that a request read or wrote, and the size of their values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub row_count: usize,
    pub size_bytes: usize,
}

impl Count {
    pub fn from_rows(row_count: usize, value_size_bytes: usize) -> Self {
        Self { row_count, size_bytes: row_count * value_size_bytes }
    }

    pub fn from_sizes(sizes: impl IntoIterator<Item = usize>) -> Self {
        sizes.into_iter().map(|size_bytes| Self::from_rows(1, size_bytes)).sum()
    }
}

impl Sum for Count {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |total, count| Self {
            row_count: total.row_count + count.row_count,
            size_bytes: total.size_bytes + count.size_bytes,
        })
    }
}

pub struct Case {
    pub name: String,
    pub tenant: String,
    /// Invariant: not empty, and all of one operation.
    pub requests: Vec<(Request, Count)>,
    /// Whether the tenant is written to during the measurement.
    pub has_writer: bool,
}

impl Case {
    fn get_request_size(&self) -> usize {
        let Count { row_count, size_bytes } = self.requests[0].1;
        (size_bytes + row_count * ROW_OVERHEAD_BYTES).max(1)
    }

    pub fn get_max_caller_count(&self) -> usize {
        if let Request::Diff { .. } = self.requests[0].0 {
            // Its cost may follow the size of the tenant, whatever the size of its answer.
            return MIN_CALLER_LIMIT;
        }
        (MAX_BYTES_IN_FLIGHT / self.get_request_size()).max(MIN_CALLER_LIMIT)
    }

    pub fn get_max_request_count(&self) -> usize {
        match self.requests[0].0 {
            Request::Put { .. }
            | Request::Add { .. }
            | Request::ExpiringPut { .. }
            | Request::Transaction { .. }
            | Request::Import { .. } => MAX_WRITTEN_BYTES.div_ceil(self.get_request_size()),
            _ => usize::MAX,
        }
    }
}

/// Loads the datasets, and returns every case. The writes come last, so that they disturb no read.
pub async fn create_cases(client: &Client, datasets: &[Dataset]) -> Result<Vec<Case>> {
    let mut cases = vec![create_case("empty", "none", vec![(Request::Empty, Count::default())])];
    for dataset in datasets {
        let update_txid = dataset.load_keys(client).await?;
        let reads = list_point_reads(dataset, update_txid).into_iter();
        for (name, requests) in reads.chain(list_range_reads(dataset, update_txid)) {
            let name = format!("{name}/{}", dataset.label);
            cases.push(create_case(&name, &dataset.get_tenant(), requests));
        }
    }
    let watch = Request::Watch {
        after: None,
        transaction_count: LIVE_WATCH_ROWS,
        row_count: LIVE_WATCH_ROWS,
    };
    let requests = vec![(watch, Count::from_rows(LIVE_WATCH_ROWS, SMALL_VALUE_BYTES))];
    cases.push(Case { has_writer: true, ..create_case("watch_live/100b", "live", requests) });
    for dataset in datasets {
        for (name, requests) in list_writes(dataset) {
            cases.push(create_case(&format!("{name}/{}", dataset.label), "writes", requests));
        }
    }
    for key_count in [1, 100] {
        let add = Request::Add { keys: (0..key_count).map(format_key).collect() };
        let requests = vec![(add, Count::from_rows(key_count, 0))];
        cases.push(create_case(&format!("add/{key_count}"), "counters", requests));
    }
    Ok(cases)
}

type NamedRequests = Vec<(&'static str, Vec<(Request, Count)>)>;

fn create_case(name: &str, tenant: &str, requests: Vec<(Request, Count)>) -> Case {
    Case { name: name.to_owned(), tenant: tenant.to_owned(), requests, has_writer: false }
}

/// Calls `create_request` with uniformly random indexes below `end_index`.
fn sample_requests(
    end_index: usize,
    create_request: impl Fn(usize) -> (Request, Count),
) -> Vec<(Request, Count)> {
    (0..RANDOM_REQUEST_COUNT).map(|_| create_request(rand::random_range(0..end_index))).collect()
}

fn list_point_reads(dataset: &Dataset, update_txid: u64) -> NamedRequests {
    let Dataset { key_count, value_size_bytes, .. } = *dataset;
    let create_get = |index| {
        let request = Request::Get { key: format_key(index), as_of: None };
        (request, Count::from_rows(1, dataset.get_value_size(index)))
    };
    let create_absent_get =
        |index| (Request::Get { key: format_key(index) + "-", as_of: None }, Count::default());
    let create_old_get = |index| {
        let request = Request::Get { key: format_key(index), as_of: Some(update_txid - 1) };
        (request, Count::from_rows(1, value_size_bytes))
    };
    let create_key_history = |index| {
        let sizes = [value_size_bytes, dataset.get_value_size(index)];
        let version_count = 1 + usize::from(dataset.is_updated(index));
        let request = Request::History { key: Some(format_key(index)) };
        (request, Count::from_sizes(sizes.into_iter().take(version_count)))
    };
    // The keys are spread over the tenant, and fewer if their values would exceed the limit.
    let sample_batches = |batch_length: usize| {
        let batch_length = batch_length.min(key_count).min((3 << 20) / value_size_bytes.max(1));
        let stride = key_count / batch_length;
        let create_batch = |first_index: usize| {
            let indexes = (first_index..).step_by(stride).take(batch_length);
            let request = Request::BatchGet { keys: indexes.clone().map(format_key).collect() };
            (request, Count::from_sizes(indexes.map(|index| dataset.get_value_size(index))))
        };
        (0..stride).map(create_batch).collect()
    };
    vec![
        ("get", sample_requests(key_count, create_get)),
        ("get_absent", sample_requests(key_count, create_absent_get)),
        ("get_as_of", sample_requests(key_count, create_old_get)),
        ("batch_get_20", sample_batches(20)),
        ("batch_get_1000", sample_batches(1000)),
        ("history_key", sample_requests(key_count, create_key_history)),
    ]
}

fn list_range_reads(dataset: &Dataset, update_txid: u64) -> NamedRequests {
    let count_keys = |indexes: std::ops::Range<usize>| {
        Count::from_sizes(indexes.map(|index| dataset.get_value_size(index)))
    };
    let create_scan = |start_after, end_before, reverse, limit| Request::Scan {
        start_after,
        end_before,
        reverse,
        limit,
    };
    let limit = Some(SHORT_SCAN_ROWS as u32);
    let create_short_scan = |index| {
        let request = create_scan(format_key(index), String::new(), false, limit);
        (request, count_keys(index + 1..index + 1 + SHORT_SCAN_ROWS))
    };
    let create_reverse_scan = |index| {
        let request = create_scan(String::new(), format_key(index + SHORT_SCAN_ROWS), true, limit);
        (request, count_keys(index..index + SHORT_SCAN_ROWS))
    };
    let create_full_scan = |reverse| create_scan(String::new(), String::new(), reverse, None);
    let snapshot = count_keys(0..dataset.key_count);
    let updates = Count::from_rows(UPDATED_KEY_COUNT, dataset.get_updated_size());
    let loads = Count::from_rows(dataset.key_count, dataset.value_size_bytes);
    let history: Count = [loads, updates].into_iter().sum();
    let create_watch = |after, transaction_count, count: Count| {
        vec![(
            Request::Watch { after: Some(after), transaction_count, row_count: count.row_count },
            count,
        )]
    };
    vec![
        ("scan_20", sample_requests(dataset.key_count - SHORT_SCAN_ROWS, create_short_scan)),
        ("scan_all", vec![(create_full_scan(false), snapshot)]),
        ("reverse_20", sample_requests(dataset.key_count - SHORT_SCAN_ROWS, create_reverse_scan)),
        ("reverse_all", vec![(create_full_scan(true), snapshot)]),
        ("diff_4", vec![(Request::Diff { from: update_txid - 1 }, updates)]),
        ("diff_all", vec![(Request::Diff { from: 0 }, snapshot)]),
        ("history_all", vec![(Request::History { key: None }, history)]),
        ("watch_4", create_watch(update_txid - 1, 1, updates)),
        (
            "watch_all",
            create_watch(0, dataset.key_count.div_ceil(dataset.batch_length) + 1, history),
        ),
        ("export", vec![(Request::Export { is_history: false }, snapshot)]),
        ("export_history", vec![(Request::Export { is_history: true }, history)]),
    ]
}

fn list_writes(dataset: &Dataset) -> NamedRequests {
    let Dataset { key_count, value_size_bytes, .. } = *dataset;
    let create_put = |index| {
        let request = Request::Put { key: format_key(index), value_size_bytes };
        (request, Count::from_rows(1, value_size_bytes))
    };
    let create_expiring_put = |index| {
        let request =
            Request::ExpiringPut { key: format_key(index), value_size_bytes, ttl_ms: 1000 };
        (request, Count::from_rows(1, value_size_bytes))
    };
    let row_count = ((3 << 20) / value_size_bytes.max(1)).min(100);
    let keys = (0..row_count).map(format_key).collect();
    let transaction = Request::Transaction { keys, value_size_bytes };
    let import = Request::Import { row_count: key_count, value_size_bytes };
    vec![
        ("put", sample_requests(key_count, create_put)),
        ("expiring_put", sample_requests(key_count, create_expiring_put)),
        ("transaction", vec![(transaction, Count::from_rows(row_count, value_size_bytes))]),
        ("import", vec![(import, Count::from_rows(key_count, value_size_bytes))]),
    ]
}
