//! Every entry of several runs, in order, checked against the runs' digests.

use logkv_log::record::TENANT_DELETION_KEY;
use logkv_log::timer::TimerTenant;
use logkv_protocol::{HashRange, Tenant};
use logkv_storage::BucketError;

use super::run_reader::RunReader;
use super::{Entry, KeyRange, Run, SortKey, compare_positions, parse_sort_key, parse_tenant_hash};
use crate::manifest::RunMeta;

/// Lets other compactions share the thread, and lets this one be cancelled.
const ENTRIES_PER_YIELD: u64 = 4096;
/// The runs divide these requests by their sizes, and each has one more.
const READ_AHEAD_REQUEST_COUNT: usize = 16;

/// Fails unless `digest`, which is the wrapping sum for all entries that were read from `run`, is the run's.
pub(crate) fn check_digest(run: &RunMeta, digest: u64) -> Result<(), BucketError> {
    let create_error = || run.describe_corruption("its run does not match its digest");
    (digest == run.digest).then_some(()).ok_or_else(create_error)
}

fn list_tenant_prefixes(tenant: Tenant<'_>) -> Vec<SortKey> {
    vec![SortKey::new(tenant, &[]), SortKey::new(TimerTenant::new(tenant).as_tenant(), &[])]
}

pub(crate) struct EntryMerger<'a> {
    readers: Vec<RunReader<'a>>,
    /// Entries of other tenants, which a split left behind, are skipped.
    range: HashRange,
    /// The indexes of the unfinished readers, by position descending.
    order: Vec<usize>,
    /// The wrapping sum of the digests of the entries that were read from each run.
    pub digests: Vec<u64>,
    /// Whether it reads every entry. Otherwise its caller checks the digests.
    has_all_keys: bool,
    entry_count: u64,
    /// Whether the lowest entry has been returned.
    is_started: bool,
    /// The key that [`Self::next_newest_entry`] saw last.
    previous_key: SortKey,
    /// The prefixes of the keys and of the timers of the last deleted tenant that it saw.
    deleted_prefixes: Vec<SortKey>,
}

impl<'a> EntryMerger<'a> {
    pub async fn open(runs: &'a [Run], range: HashRange) -> Result<Self, BucketError> {
        Self::open_key_range(runs, range, &KeyRange::default(), None).await
    }

    /// Reads only `keys`. `deleted_tenant` is the tenant in which they start, if `runs` delete it.
    pub async fn open_key_range(
        runs: &'a [Run],
        range: HashRange,
        keys: &KeyRange,
        deleted_tenant: Option<Tenant<'_>>,
    ) -> Result<Self, BucketError> {
        let file_count = runs.iter().map(|run| run.key_files.len()).sum::<usize>().max(1);
        let create_reader = |run: &'a Run| {
            RunReader::new(
                run,
                keys,
                1 + READ_AHEAD_REQUEST_COUNT * run.key_files.len() / file_count,
            )
        };
        let mut readers: Vec<_> = runs.iter().map(create_reader).collect();
        futures::future::try_join_all(readers.iter_mut().map(RunReader::advance_position)).await?;
        let (order, entry_count, is_started, previous_key) = Default::default();
        let mut merger = Self {
            readers,
            range,
            order,
            digests: vec![0; runs.len()],
            has_all_keys: *keys == KeyRange::default(),
            entry_count,
            is_started,
            previous_key,
            deleted_prefixes: deleted_tenant.map(list_tenant_prefixes).unwrap_or_default(),
        };
        (0..runs.len()).try_for_each(|index| merger.enqueue_reader(index))?;
        Ok(merger)
    }

    /// Returns the next entry and the index of its run.
    pub async fn next_entry(&mut self) -> Result<Option<(usize, Entry<'_>)>, BucketError> {
        self.advance_position().await?;
        Ok(self.get_entry())
    }

    /// Returns the next entry that is its key's newest version. Unless `keeps_deletes`, it is not a delete,
    /// and is not of a deleted tenant. A tenant's deletion is its lowest key.
    pub async fn next_newest_entry(
        &mut self,
        keeps_deletes: bool,
    ) -> Result<Option<(usize, Entry<'_>)>, BucketError> {
        loop {
            self.advance_position().await?;
            let lowest = self.order.last().and_then(|index| self.readers[*index].get_entry());
            let Some(entry) = lowest else { return Ok(None) };
            if *self.previous_key != *entry.sort_key {
                self.previous_key.assign_bytes(entry.sort_key);
                if keeps_deletes {
                    return Ok(self.get_entry());
                } else if entry.is_deleted() {
                    let (tenant, key) = parse_sort_key(entry.sort_key);
                    if key == TENANT_DELETION_KEY.as_bytes() {
                        self.deleted_prefixes = list_tenant_prefixes(tenant);
                    }
                } else if self.deleted_prefixes.iter().all(|key| !entry.sort_key.starts_with(key)) {
                    return Ok(self.get_entry());
                }
            }
        }
    }

    fn get_entry(&self) -> Option<(usize, Entry<'_>)> {
        let index = *self.order.last()?;
        Some((index, self.readers[index].get_entry()?))
    }

    /// Moves to the next entry in the range.
    async fn advance_position(&mut self) -> Result<(), BucketError> {
        loop {
            if std::mem::replace(&mut self.is_started, true)
                && let Some(index) = self.order.pop()
            {
                self.readers[index].advance_position().await?;
                self.enqueue_reader(index)?;
            }
            self.entry_count += 1;
            if self.entry_count.is_multiple_of(ENTRIES_PER_YIELD) {
                tokio::task::yield_now().await;
            }
            let lowest = self.order.last().and_then(|index| self.readers[*index].get_position());
            if lowest.is_none_or(|(key, _)| self.range.contains(parse_tenant_hash(key))) {
                return Ok(());
            }
        }
    }

    fn enqueue_reader(&mut self, index: usize) -> Result<(), BucketError> {
        let (reader, digest) = (&self.readers[index], &mut self.digests[index]);
        let Some(entry) = reader.get_entry() else {
            return if self.has_all_keys {
                check_digest(&reader.run.meta, *digest)
            } else {
                Ok(())
            };
        };
        *digest = digest.wrapping_add(entry.compute_digest());
        let is_later = |other: &usize| {
            let position = self.readers[*other].get_position();
            position
                .is_some_and(|other| compare_positions(other, (entry.sort_key, entry.txid)).is_gt())
        };
        // The same run often has the next entry too, so the search starts from the end.
        let rank = self.order.iter().rposition(is_later).map_or(0, |rank| rank + 1);
        self.order.insert(rank, index);
        Ok(())
    }
}
