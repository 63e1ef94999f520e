//! Reads a trace once, and keeps its names in memory and its requests in a temporary file.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use foldhash::fast::RandomState;
use indexmap::{IndexMap, IndexSet};
use logkv_check::InputError;
use logkv_protocol::limits::DEFAULT_PAGE_ROWS;
use serde::{Deserialize, Serialize};

use super::line::{Kind, Line, Phase};
use super::spool::ExternalSorter;

/// The requests that are sorted in memory.
const RUN_LENGTH: usize = 1 << 20;

/// A line other than a watch or a replay, with its strings replaced by indexes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Request {
    pub phase: Phase,
    pub at_us: u64,
    /// An index into [`Trace::tenants`].
    pub tenant: u32,
    pub operation: Operation,
}

/// A `key` is an index into [`TenantTrace::keys`], and a `prefix` into [`Trace::prefixes`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Operation {
    Put { key: u32, value_size: Option<u32> },
    Delete { key: u32 },
    Get { key: u32, age_us: Option<u64> },
    Scan { prefix: u32, row_count: u32, age_us: Option<u64> },
}

#[derive(Default)]
pub struct TenantTrace {
    pub keys: IndexSet<Box<str>, RandomState>,
    pub run_line_count: u64,
}

pub struct Trace {
    pub tenants: IndexMap<String, TenantTrace, RandomState>,
    /// The tenants and prefixes of the scans.
    pub prefixes: IndexSet<(u32, String), RandomState>,
    /// By phase and time.
    pub requests: ExternalSorter<Request, (Phase, u64)>,
    /// The watches and replays, with their tenants.
    pub streams: Vec<(u32, Line)>,
    /// The time of the last line in the run phase.
    pub last_us: Option<u64>,
    pub max_age_us: u64,
}

impl Trace {
    pub fn read(path: &Path, multiple: f64) -> Result<Self> {
        let requests =
            ExternalSorter::create(RUN_LENGTH, |request: &Request| (request.phase, request.at_us));
        let mut trace = Self {
            tenants: IndexMap::default(),
            prefixes: IndexSet::default(),
            requests: requests.context("cannot create a temporary file")?,
            streams: Vec::new(),
            last_us: None,
            max_age_us: 0,
        };
        logkv_check::read_json_lines(
            BufReader::new(File::open(path)?),
            |number, mut line: Line| {
                line.at_us = (line.at_us as f64 / multiple) as u64;
                let create_error =
                    |error| InputError::Malformed { line: number, message: format!("{error}") };
                line.validate_fields().map_err(create_error)?;
                Ok(trace.add_line(line)?)
            },
        )?;
        Ok(trace)
    }

    fn add_line(&mut self, mut line: Line) -> io::Result<()> {
        let entry = self.tenants.entry(std::mem::take(&mut line.tenant));
        let (tenant, tenant_trace) = (entry.index() as u32, entry.or_default());
        let Line { phase, at_us, value_size, .. } = line;
        let age_us = line.get_age_us();
        if phase == Phase::Run {
            tenant_trace.run_line_count += 1;
            self.last_us = self.last_us.max(Some(at_us));
        }
        self.max_age_us = self.max_age_us.max(age_us.unwrap_or(0));
        let keys = &mut tenant_trace.keys;
        let intern_key =
            |key: &str| keys.get_index_of(key).unwrap_or_else(|| keys.insert_full(key.into()).0);
        let key = line.key.as_deref().map_or(0, intern_key) as u32;
        let operation = match line.op {
            Kind::Put => Operation::Put { key, value_size },
            Kind::Delete => Operation::Delete { key },
            Kind::Get => Operation::Get { key, age_us },
            Kind::Scan => {
                let (prefix, _) =
                    self.prefixes.insert_full((tenant, line.prefix.unwrap_or_default()));
                let row_count = line.limit.unwrap_or(DEFAULT_PAGE_ROWS);
                Operation::Scan { prefix: prefix as u32, row_count, age_us }
            }
            Kind::Watch | Kind::Replay => {
                self.streams.push((tenant, line));
                return Ok(());
            }
        };
        self.requests.add_item(Request { phase, at_us, tenant, operation })
    }
}
