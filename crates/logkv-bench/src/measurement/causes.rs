//! Counts failures by their cause.
//!
//! A cause is an error's code and its message, with `#` in place of each word that has a digit. So
//! `unavailable: shard 7 lags by 1.5s` and `unavailable: shard 12 lags by 300ms` both have the cause
//! `unavailable: shard # lags by #`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Metric, Origin};
use crate::clock::SECOND_US;

/// Once there are this many causes, a failure with a new one counts as [`OTHER_MESSAGES`] of its code.
const MAX_CAUSE_COUNT: usize = 256;
const OTHER_MESSAGES: &str = "other messages";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Failures {
    /// The first message, unchanged.
    pub example: String,
    /// By the metric and the second of the scheduled time.
    pub counts: BTreeMap<(Metric, u64), u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FailureCauses(pub BTreeMap<String, Failures>);

impl FailureCauses {
    pub fn record_failure(&mut self, origin: Origin, code: &str, message: &str) {
        let mut cause = format!("{code}: ");
        let is_separator = |character: char| character.is_whitespace() || character == '=';
        for word in message.split_inclusive(is_separator) {
            let stem = word.trim_end_matches(|character: char| !character.is_alphanumeric());
            let has_digit = stem.bytes().any(|byte| byte.is_ascii_digit());
            cause.extend([if has_digit { "#" } else { stem }, &word[stem.len()..]]);
        }
        let counts = &mut self.get_failures(cause, message).counts;
        *counts.entry((origin.metric, origin.scheduled_us / SECOND_US)).or_default() += 1;
    }

    pub fn merge_from(&mut self, other: &Self) {
        for (cause, other) in &other.0 {
            let counts = &mut self.get_failures(cause.clone(), &other.example).counts;
            other.counts.iter().for_each(|(&key, count)| *counts.entry(key).or_default() += count);
        }
    }

    fn get_failures(&mut self, mut cause: String, message: &str) -> &mut Failures {
        if self.0.len() >= MAX_CAUSE_COUNT && !self.0.contains_key(&cause) {
            let (code, _) = cause.split_once(':').expect("a cause starts with its code");
            cause = format!("{code}: {OTHER_MESSAGES}");
        }
        let create_failures = || Failures { example: message.into(), counts: BTreeMap::new() };
        self.0.entry(cause).or_insert_with(create_failures)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dataset::Activity;

    fn record_messages(messages: impl IntoIterator<Item = (u64, String)>) -> FailureCauses {
        let mut causes = FailureCauses::default();
        for (second, message) in messages {
            let scheduled_us = second * SECOND_US;
            let origin = Origin { metric: Metric(9), activity: Activity::Normal, scheduled_us };
            causes.record_failure(origin, "unavailable", &message);
        }
        causes
    }

    #[test]
    fn messages_that_differ_in_numbers_have_one_cause() {
        let mut causes = record_messages([
            (3, "http://a:7480 answered: shard 7 lags by 1.5s; retry".into()),
            (3, "the node is stopping".into()),
        ]);
        let message = "http://b:80 answered: shard 12 lags by 300ms; retry";
        causes.merge_from(&record_messages([3, 4].map(|second| (second, message.into()))));
        let failures = &causes.0["unavailable: # answered: shard # lags by #; retry"];
        assert!(failures.example.contains("shard 7"));
        assert_eq!(failures.counts, [((Metric(9), 3), 2), ((Metric(9), 4), 1)].into());
        assert_eq!(causes.0.len(), 2);
    }

    #[test]
    fn causes_are_bounded_and_every_failure_is_counted() {
        let causes = record_messages((1..=1000).map(|length| (0, "x".repeat(length))));
        assert_eq!(causes.0.len(), MAX_CAUSE_COUNT + 1);
        assert_eq!(causes.0.values().flat_map(|each| each.counts.values()).sum::<u64>(), 1000);
    }
}
