//! Random fault schedules.

use std::ops::Range;

use logkv_simulator::{Summary, run_rollout_seed, run_seed};

fn run_seeds(seeds: impl IntoIterator<Item = u64>) -> Summary {
    let mut total = Summary::default();
    for seed in seeds {
        total.add_summary(&run_seed(seed).unwrap_or_else(|error| panic!("{error:#}")));
    }
    total
}

/// A workload that stopped reaching a feature would still pass every check.
fn run_seeds_and_check_coverage(seeds: Range<u64>) {
    let summary = run_seeds(seeds);
    for name in [
        "acknowledged adds",
        "acknowledged changes of a limit",
        "acknowledged conditional writes",
        "acknowledged prefix conditions",
        "aggregates",
        "condition_failed",
        "deduplicated tenant deletions",
        "deduplicated writes",
        "deleted index objects",
        "deleted segments",
        "diffs",
        "digests",
        "divided compactions",
        "expired versions",
        "history_expired",
        "outcome_unknown",
        "pages of reverse histories",
        "partial bases",
        "replays",
        "resolved times",
        "snapshots",
        "splits",
        "streamed transactions",
        "sums of counters",
        "tenant deletions in feeds",
        "tenant floors",
        "throttled",
        "transactions in feeds",
    ] {
        assert!(summary.get_count(name) > 0, "no {name:?} in {summary:?}");
    }
}

#[test]
fn seeds_from_0_keep_every_guarantee() {
    run_seeds_and_check_coverage(0..40);
}

#[test]
fn seeds_from_40_keep_every_guarantee() {
    run_seeds_and_check_coverage(40..80);
}

#[test]
fn rollout_seeds_keep_a_warm_replica_of_every_shard() {
    for seed in 0..12 {
        run_rollout_seed(seed).unwrap_or_else(|error| panic!("{error:#}"));
    }
}

#[test]
fn seed_reproduces_its_run_on_another_thread() {
    for seed in 100..110 {
        let other_run = std::thread::scope(|scope| scope.spawn(|| run_seed(seed)).join());
        assert_eq!(run_seed(seed).unwrap(), other_run.unwrap().unwrap(), "seed {seed}");
    }
    assert_ne!(run_seed(100).unwrap().digest, run_seed(101).unwrap().digest);
}
