//! An edge-triggered epoll instance in which many threads wait at once, which Tokio and Mio do not allow.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::RwLock;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use rustix::io::Errno;
use slab::Slab;

use super::timers::Timers;

const MAX_EVENT_COUNT: usize = 1024;
const NOTIFICATION_KEY: u64 = u64::MAX;
const TIMER_KEY: u64 = u64::MAX - 1;

/// The events of one direction of a socket.
#[derive(Default)]
pub(super) struct Readiness {
    pub event_count: AtomicU64,
    pub waker: AtomicWaker,
}

/// A socket may also get a late event of an earlier one with the same key, so every field is only a hint to
/// try a system call.
#[derive(Default)]
pub(super) struct SocketEvents {
    pub input: Readiness,
    pub output: Readiness,
    /// Whether an event has reported an error or the end of the input. It is set before that event is counted.
    pub is_closed: AtomicBool,
}

pub(super) struct Poller {
    epoll: OwnedFd,
    /// Each write is an event, so it is never read.
    notifications: OwnedFd,
    pub timers: Timers,
    sockets: RwLock<Slab<Arc<SocketEvents>>>,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let notifications = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let timers = Timers::new()?;
        for (descriptor, key) in
            [(&notifications, NOTIFICATION_KEY), (&timers.descriptor, TIMER_KEY)]
        {
            epoll::add(
                &epoll,
                descriptor,
                EventData::new_u64(key),
                EventFlags::IN | EventFlags::ET,
            )?;
        }
        Ok(Self { epoll, notifications, timers, sockets: RwLock::default() })
    }

    /// Returns the key for [`Self::remove_socket`].
    pub fn add_socket(&self, socket: impl AsFd, events: Arc<SocketEvents>) -> io::Result<usize> {
        let key = self.sockets.write().insert(events);
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
        epoll::add(&self.epoll, socket, EventData::new_u64(key as u64), flags)
            .inspect_err(|_| drop(self.sockets.write().remove(key)))?;
        Ok(key)
    }

    pub fn remove_socket(&self, socket: impl AsFd, key: usize) {
        epoll::delete(&self.epoll, socket).expect("the socket was added and is open");
        // Dropping a waker may schedule its task, so the lock is released first.
        let _events = self.sockets.write().remove(key);
    }

    /// Ends one call of [`Self::dispatch_events`], now or later.
    pub fn send_notification(&self) {
        rustix::io::write(&self.notifications, &1_u64.to_ne_bytes())
            .expect("the eventfd's 64-bit counter does not overflow");
    }

    /// Waits for events for at most `timeout`, and wakes their tasks. Returns their number, and whether one was
    /// a notification.
    pub fn dispatch_events(&self, timeout: Option<Duration>) -> (usize, bool) {
        let timeout = timeout.map(|timeout| Timespec::try_from(timeout).expect("timeout is short"));
        let mut buffer = [MaybeUninit::uninit(); MAX_EVENT_COUNT];
        let events = match epoll::wait(&self.epoll, &mut buffer, timeout.as_ref()) {
            Ok(([], _)) | Err(Errno::INTR) => return (0, false),
            Ok((events, _)) => events,
            Err(error) => panic!("epoll_wait failed on a valid instance: {error}"),
        };
        let sockets = self.sockets.read();
        for event in &*events {
            if let Some(socket) = sockets.get(event.data.u64() as usize) {
                socket.record_event(event.flags);
            }
        }
        drop(sockets);
        let has_event = |key| events.iter().any(|event| event.data.u64() == key);
        if has_event(TIMER_KEY) {
            self.timers.wake_expired_tasks();
        }
        (events.len(), has_event(NOTIFICATION_KEY))
    }
}

impl SocketEvents {
    fn record_event(&self, flags: EventFlags) {
        let is_closed = flags.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR);
        if is_closed {
            self.is_closed.store(true, Relaxed);
        }
        for (readiness, flag) in [(&self.input, EventFlags::IN), (&self.output, EventFlags::OUT)] {
            if is_closed || flags.contains(flag) {
                readiness.event_count.fetch_add(1, Release);
                readiness.waker.wake();
            }
        }
    }
}
