//! Seeded random choices.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// A seeded generator. Clones share their state.
#[derive(Clone)]
pub struct Random(Arc<Mutex<fastrand::Rng>>);

impl Random {
    /// Creates a generator whose output is a function of `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(fastrand::Rng::with_seed(seed))))
    }

    /// Creates an independent generator, so that one user's draws do not shift another's.
    pub fn create_child(&self) -> Self {
        Self::new(self.draw_integer(0..=u64::MAX))
    }

    /// Returns a uniform integer.
    pub fn draw_integer(&self, range: RangeInclusive<u64>) -> u64 {
        self.0.lock().u64(range)
    }

    /// Returns a uniform index into `length` items.
    pub fn draw_index(&self, length: usize) -> usize {
        self.draw_integer(0..=length as u64 - 1) as usize
    }

    /// Returns true with `probability`.
    pub fn draw_bool(&self, probability: f64) -> bool {
        self.0.lock().f64() < probability
    }

    /// Returns a duration that is uniform in `range_ms`.
    pub fn draw_duration(&self, range_ms: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.draw_integer(range_ms.start() * 1000..=range_ms.end() * 1000))
    }

    /// Returns a uniformly chosen item.
    pub fn choose_item<T: Clone>(&self, items: &[T]) -> T {
        items[self.draw_index(items.len())].clone()
    }
}
