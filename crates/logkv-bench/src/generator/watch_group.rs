//! The watches of one client, whose batches are checked many at a time.

use std::ops::Range;

use logkv_client::{WatchSink, v1};
use logkv_runtime::prefetch_value;
use parking_lot::Mutex;
use slab::Slab;

use super::inbox::StreamOutput;
use super::subscription::Subscription;

/// Subscriptions of one generator thread, by tag.
#[derive(Default)]
pub struct WatchGroup(Mutex<Slab<Box<Subscription>>>);

/// A subscription's membership of a group. Dropping it drops the subscription.
pub struct Member<'a> {
    group: &'a WatchGroup,
    pub tag: u64,
}

impl WatchGroup {
    pub fn add_subscription(&self, subscription: Box<Subscription>) -> Member<'_> {
        Member { group: self, tag: self.0.lock().insert(subscription) as u64 }
    }
}

impl Member<'_> {
    pub fn into_subscription(self) -> Box<Subscription> {
        let member = std::mem::ManuallyDrop::new(self);
        member.group.0.lock().remove(member.tag as usize)
    }
}

impl Drop for Member<'_> {
    fn drop(&mut self) {
        self.group.0.lock().remove(self.tag as usize);
    }
}

impl WatchSink for WatchGroup {
    fn receive_batches(&self, batches: &[(u64, &v1::ChangeBatch)]) {
        let mut subscriptions = self.0.lock();
        let members = batches.iter().map(|(tag, _)| &*subscriptions[*tag as usize]);
        let Some(thread) = members.clone().next().map(|first| first.thread.clone()) else { return };
        let received_us = subscriptions[batches[0].0 as usize].clock.get_time_us();
        members.clone().for_each(prefetch_value);
        members.for_each(Subscription::prefetch_tenant);
        let mut events = Vec::with_capacity(2 * batches.len());
        let mut event_ranges = Vec::<Range<usize>>::with_capacity(batches.len());
        for (index, &(tag, batch)) in batches.iter().enumerate() {
            let subscription = &subscriptions[tag as usize];
            let is_shared = |&previous: &usize| {
                std::ptr::eq(batches[previous].1, batch)
                    && subscription.has_same_keys(&subscriptions[batches[previous].0 as usize])
            };
            event_ranges.push(match index.checked_sub(1).filter(is_shared) {
                Some(previous) => event_ranges[previous].clone(),
                None => {
                    let start = events.len();
                    subscription.parse_events(batch, &mut events);
                    start..events.len()
                }
            });
            subscriptions[tag as usize].record_batch(batch, received_us);
        }
        let output = &mut StreamOutput::new(&thread, events.len() + batches.len());
        for (&(tag, batch), range) in batches.iter().zip(event_ranges) {
            subscriptions[tag as usize].check_batch(output, batch, &events[range], received_us);
        }
    }
}
