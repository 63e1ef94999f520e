//! Wakes the watches of a topic with many connections a few at a time.
//!
//! Each of them costs a request thread a system call. All at once, thousands would be in the threads' queue ahead
//! of the next get (journal/overload.md). A watch that waits here gets its later batches in the same write.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use logkv_runtime::Environment;
use parking_lot::Mutex;

/// A topic with at most this many waiting connections wakes them at once.
const MIN_WAKES_PER_TURN: usize = 16;
/// A turn also wakes one watch for each such time that the threads have spent since the last turn. That is about
/// four times its cost, so the watches get a quarter of saturated threads.
const THREAD_TIME_PER_WAKE: Duration = Duration::from_micros(80);

pub(super) struct WakeQueue {
    environment: Environment,
    /// One list for each published batch. They take turns. `None` while no task wakes them.
    lists: Mutex<Option<VecDeque<VecDeque<Waker>>>>,
}

impl WakeQueue {
    pub fn new(environment: &Environment) -> Arc<Self> {
        Arc::new(Self { environment: environment.clone(), lists: Mutex::default() })
    }

    /// Wakes the watches of one topic, now or soon.
    pub fn wake_watches(self: &Arc<Self>, wakers: Vec<Waker>) {
        if wakers.len() <= MIN_WAKES_PER_TURN {
            return wakers.into_iter().for_each(Waker::wake);
        }
        let mut lists = self.lists.lock();
        let has_task = lists.is_some();
        lists.get_or_insert_default().push_back(wakers.into());
        drop(lists);
        if !has_task {
            self.environment.spawn(self.clone().run_turns());
        }
    }

    async fn run_turns(self: Arc<Self>) {
        let mut turn_instant = self.environment.get_instant();
        loop {
            let now = self.environment.get_instant();
            let elapsed = now - std::mem::replace(&mut turn_instant, now);
            let thread_time = elapsed * self.environment.get_thread_count() as u32;
            let share_count = thread_time.div_duration_f64(THREAD_TIME_PER_WAKE) as usize;
            let Some(wakers) = self.take_wakers(MIN_WAKES_PER_TURN + share_count) else { return };
            wakers.into_iter().for_each(Waker::wake);
            tokio::task::yield_now().await;
        }
    }

    /// Returns up to `max_count` wakers, or `None` if the task must end.
    fn take_wakers(&self, max_count: usize) -> Option<Vec<Waker>> {
        let (mut state, mut wakers) = (self.lists.lock(), Vec::new());
        state.take_if(|lists| lists.is_empty());
        let lists = state.as_mut()?;
        while wakers.len() < max_count
            && let Some(mut list) = lists.pop_front()
        {
            wakers.extend(list.drain(..list.len().min(MIN_WAKES_PER_TURN)));
            lists.extend((!list.is_empty()).then_some(list));
        }
        Some(wakers)
    }
}

#[cfg(test)]
mod tests {
    use std::task::Wake;

    use logkv_runtime::testing::TestNetwork;

    use super::*;

    /// Appends its topic to a shared list.
    struct RecordingWaker(u8, Arc<Mutex<Vec<u8>>>);

    impl Wake for RecordingWaker {
        fn wake(self: Arc<Self>) {
            self.1.lock().push(self.0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn large_topic_delays_neither_other_tasks_nor_other_topics() {
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let (queue, topics) = (WakeQueue::new(&environment), Arc::<Mutex<Vec<u8>>>::default());
        for _ in 0..2 {
            for (topic, count) in [(0, 10_000), (1, 100), (2, 1)] {
                let waker = Waker::from(Arc::new(RecordingWaker(topic, topics.clone())));
                queue.wake_watches(vec![waker; count]);
            }
            let task_topics = topics.clone();
            assert!(environment.spawn_task(async move { task_topics.lock().len() }).await < 100);
            environment.sleep(Duration::from_millis(1)).await;
            let topics = std::mem::take(&mut *topics.lock());
            assert_eq!((topics.len(), topics[0]), (10_101, 2));
            assert!(!topics[300..].contains(&1));
        }
    }
}
