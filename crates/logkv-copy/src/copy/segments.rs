//! Extends a copy's log, with many segments in flight.
//!
//! It writes in the order in which sequencers do: a claim precedes its epoch's segments, and those follow the
//! whole previous epoch. So a claim and a seal in the copy fence it like any predecessor.

use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::stream::{self, FuturesOrdered};
use futures::{StreamExt, TryStreamExt};
use logkv_log::copy::CopyRecord;
use logkv_log::discarded_segment::DiscardedSegment;
use logkv_log::format::{Epoch, EpochClaim, Position, Segment, SegmentHeader, SegmentLink};
use logkv_log::reader::{LogReader, SEGMENT_SIZE_HINT_BYTES};
use logkv_log::state::ControlRecord;
use logkv_runtime::Task;
use logkv_storage::envelope::Stored;
use logkv_storage::{
    BucketClient, BucketError, CreateOutcome, Priority, TransferWindow, allow_damage,
};
use tokio::sync::watch;

use super::CopyError;
use super::transfer::{Transfers, create_object};
use crate::promotion::{create_substitute, have_same_claimant, is_substitute_for};

/// In each direction. It is below the number of seals that a sequencer writes at once.
const MAX_CONCURRENT_SEGMENTS: usize = 256;
const MAX_CONCURRENT_CLAIMS: usize = 64;
const MAX_CONCURRENT_LOOKUPS: usize = 64;

/// Copies the claims and the segments from `start`, which `destination` has, to `end`, which is in the source's log.
/// A corrupt or missing claim gets a substitute, and with `replaces_unreadable_claims` so does one whose GET fails.
pub async fn copy_log(
    source: &BucketClient,
    destination: &BucketClient,
    store_id: u128,
    start: SegmentLink,
    end: Position,
    replaces_unreadable_claims: bool,
) -> Result<SegmentLink, CopyError> {
    let transfers = Transfers::new(source, destination, &|_, _, _| {});
    let reader = LogReader::new(source.clone(), store_id).without_zonal_reads();
    let mut copier = SegmentCopier::new(&transfers, &reader, start);
    copier.replaces_damaged_claims = true;
    copier.replaces_unreadable_claims = replaces_unreadable_claims;
    copier.raise_target(end);
    tokio::select! {
        biased;
        head = copier.wait_for_end(end) => Ok(head),
        Err(error) = copier.copy_segments(|_| {}) => Err(error),
    }
}

pub(super) struct SegmentCopier<'a> {
    transfers: &'a Transfers<'a>,
    reader: LogReader,
    replaces_damaged_claims: bool,
    replaces_unreadable_claims: bool,
    download_window: Arc<TransferWindow>,
    /// The source's log is known to reach this position.
    target: watch::Sender<Position>,
    /// The copy's log is contiguous up to here.
    pub head: watch::Sender<SegmentLink>,
}

impl<'a> SegmentCopier<'a> {
    pub fn new(transfers: &'a Transfers<'a>, source: &LogReader, head: SegmentLink) -> Self {
        Self {
            transfers,
            replaces_damaged_claims: false,
            replaces_unreadable_claims: false,
            // Segments never queue behind layers.
            reader: source.with_priority(Priority::Flush),
            download_window: TransferWindow::with_minimum_size(transfers.environment).into(),
            target: watch::Sender::new(head.end),
            head: watch::Sender::new(head),
        }
    }

    pub fn get_target(&self) -> Position {
        *self.target.borrow()
    }

    pub fn raise_target(&self, end: Position) {
        self.target.send_modify(|target| *target = end.max(*target));
    }

    pub async fn wait_for_end(&self, end: Position) -> SegmentLink {
        let mut heads = self.head.subscribe();
        *heads.wait_for(|head| head.end >= end).await.expect("the copier holds the sender")
    }

    /// Keeps copying from the head to the target. `inspect_header` gets each header in order, before its upload.
    pub async fn copy_segments(
        &self,
        inspect_header: impl Fn(&Arc<SegmentHeader>),
    ) -> Result<Infallible, CopyError> {
        let mut downloaded_head = *self.head.borrow();
        let list_positions = async |start: Position| {
            let mut targets = self.target.subscribe();
            let end =
                *targets.wait_for(|end| *end > start).await.expect("the copier holds the sender");
            let positions = self.reader.list_positions(start, end).await?;
            self.transfers
                .pending_segment_count
                .fetch_add(positions.clone().count() as u64, Relaxed);
            Ok(Some((stream::iter(positions).map(Ok::<_, BucketError>), end)))
        };
        self.transfers.pending_segment_count.store(0, Relaxed);
        let batches = stream::try_unfold(downloaded_head.end, list_positions);
        let positions = batches.map_err(|error: BucketError| error).try_flatten();
        let downloads = positions.map_ok(|position| self.start_download(position));
        let mut downloads = std::pin::pin!(downloads.try_buffered(MAX_CONCURRENT_SEGMENTS));
        let mut uploads = FuturesOrdered::new();
        loop {
            let segment = tokio::select! {
                biased;
                Some(upload) = uploads.next() => {
                    self.record_upload(upload?);
                    continue;
                }
                Some(segment) = downloads.next(), if uploads.len() < MAX_CONCURRENT_SEGMENTS => segment?,
            };
            let SegmentHeader { position, previous, .. } = *segment.header;
            if previous != downloaded_head {
                let cause =
                    format!("it follows {previous:?}, but the copy ends with {downloaded_head:?}");
                return Err(BucketError::corrupt(&position.get_object_name(), cause).into());
            }
            if position.slot == 0 {
                while let Some(upload) = uploads.try_next().await? {
                    self.record_upload(upload);
                }
                for epoch in previous.end.epoch.0 + 1..=position.epoch.0 {
                    self.copy_claim(Epoch(epoch)).await?;
                }
            }
            inspect_header(&segment.header);
            downloaded_head = segment.header.get_link();
            uploads.push_back(self.start_upload(segment));
        }
    }

    fn start_download(&self, position: Position) -> Task<Result<Segment, BucketError>> {
        let (reader, window) = (self.reader.clone(), self.download_window.clone());
        self.transfers.environment.spawn_task(async move {
            let size_bytes = SEGMENT_SIZE_HINT_BYTES as usize;
            window.run_transfer(size_bytes, reader.read_segment_at(position)).await
        })
    }

    fn start_upload(&self, segment: Segment) -> Task<Result<(SegmentLink, u64), CopyError>> {
        let destination = self.transfers.destination.with_priority(Priority::Flush);
        self.transfers.environment.spawn_task(async move {
            let name = segment.header.position.get_object_name();
            let size_bytes = create_object(&destination, &name, segment.bytes).await?;
            Ok((segment.header.get_link(), size_bytes))
        })
    }

    fn record_upload(&self, (head, size_bytes): (SegmentLink, u64)) {
        self.head.send_replace(head);
        self.transfers.pending_segment_count.fetch_sub(1, Relaxed);
        self.transfers.record_copy(size_bytes);
    }

    /// Copies the segments from `start` to `end`, which precede those that the copy is known to have.
    pub async fn copy_earlier_segments(
        &self,
        start: Position,
        end: Position,
    ) -> Result<(), CopyError> {
        let copy_segment = async |position| {
            let (_, size_bytes) = self.start_upload(self.start_download(position).await?).await?;
            self.transfers.record_copy(size_bytes);
            Ok(())
        };
        let copies = stream::iter(self.reader.list_positions(start, end).await?).map(copy_segment);
        copies.buffer_unordered(MAX_CONCURRENT_SEGMENTS).try_collect().await
    }

    /// Returns the first position of the source's log from `start` to `end` that the copy has, or else `end`.
    pub async fn find_first_copied(
        &self,
        start: Position,
        end: Position,
    ) -> Result<Position, BucketError> {
        let find_segment = async |position: Position| {
            let name = position.get_object_name();
            Ok(self.transfers.destination.has_object(&name).await?.then_some(position))
        };
        let lookups = stream::iter(self.reader.list_positions(start, end).await?).map(find_segment);
        let positions =
            lookups.buffered(MAX_CONCURRENT_LOOKUPS).try_filter_map(|each| ready(Ok(each)));
        std::pin::pin!(positions).try_next().await.map(|position| position.unwrap_or(end))
    }

    /// Continues at `head`, since the segments before it have expired. No record may have it with an earlier base.
    pub async fn skip_to(&self, head: SegmentLink) -> Result<(), CopyError> {
        let epochs = self.head.borrow().end.epoch.0 + 1..=head.end.epoch.0;
        let copies = stream::iter(epochs).map(|epoch| self.copy_claim(Epoch(epoch)));
        copies.buffer_unordered(MAX_CONCURRENT_CLAIMS).try_collect::<()>().await?;
        self.head.send_replace(head);
        self.raise_target(head.end);
        Ok(())
    }

    /// Returns the segment that the promotion of `epoch` has discarded without a marker in the log.
    async fn find_discarded_segment(
        &self,
        epoch: Epoch,
    ) -> Result<Option<DiscardedSegment>, BucketError> {
        match allow_damage(self.reader.read_header(epoch.get_position(0)).await)? {
            Some(header) if !header.control_records.contains(&ControlRecord::LOSS_MARKER) => {
                DiscardedSegment::find_in_bucket(self.transfers.source, &header).await
            }
            _ => Ok(None),
        }
    }

    async fn copy_claim(&self, epoch: Epoch) -> Result<(), CopyError> {
        let name = EpochClaim::get_object_name(epoch);
        let mut discarded_segment = None;
        let read_claim = async {
            let bytes = self.transfers.source.get(&name, 0).await?;
            let claim = EpochClaim::decode(&name, &bytes)?;
            // The copy would take the epoch's first segment for that of its own promotion.
            if claim.is_terminal()
                && let Some(record) = CopyRecord::read_newest(self.transfers.destination).await?
                && record.copy_id == claim.claimant_id
            {
                return Err(BucketError::corrupt(
                    &name,
                    "a terminal claim has replaced the lost one",
                ));
            }
            // A promotion, which replaces damaged claims, must not depend on these reads.
            if claim.promotion_epoch == epoch && !self.replaces_damaged_claims {
                discarded_segment = Box::pin(self.find_discarded_segment(epoch)).await?;
            }
            // The log continues after it, as in a store that release 0.5 has moved back. As the newest claim of an
            // interrupted run, it would fence the copy.
            Ok::<_, BucketError>(match claim.is_terminal() {
                true => {
                    let claim = EpochClaim { successor: None, ..claim };
                    (claim.encode().into(), claim)
                }
                false => (bytes, claim),
            })
        };
        let needs_substitute = |error: &BucketError| match error {
            BucketError::Transient(_) => self.replaces_unreadable_claims,
            error => self.replaces_damaged_claims && error.get_damaged_name().is_some(),
        };
        let (bytes, claim) = match read_claim.await {
            Err(error) if needs_substitute(&error) => {
                let Transfers { source, destination, .. } = self.transfers;
                let claim =
                    create_substitute(source, destination, self.reader.get_store_id(), epoch)
                        .await?;
                // A terminal claim is the fence of a source that release 0.5 has made a copy.
                let is_copied = claim.promotion_epoch < epoch || claim.is_terminal();
                return if is_copied { Ok(()) } else { Err(CopyError::Opened) };
            }
            outcome => outcome?,
        };
        if let Some(segment) = discarded_segment {
            let name = DiscardedSegment::get_object_name(epoch);
            self.transfers.destination.create(&name, segment.encode().into()).await?;
        }
        if let CreateOutcome::Occupied(other) =
            self.transfers.destination.create(&name, bytes.clone()).await?
            && let other = EpochClaim::decode(&name, &other)?
            && !have_same_claimant(&other, &claim)
            // An earlier run has written a substitute.
            && !(self.replaces_damaged_claims && is_substitute_for(&other, claim.claimant_id))
        {
            return Err(CopyError::Opened);
        }
        self.transfers.record_copy(bytes.len() as u64);
        Ok(())
    }
}
