//! Promotions of a continuous copy.

use std::ops::Range;

use logkv_simulator::{Summary, run_promotion_seed};

fn run_seeds_and_check_coverage(seeds: Range<u64>) {
    let mut total = Summary::default();
    for seed in seeds {
        total.add_summary(&run_promotion_seed(seed).unwrap_or_else(|error| panic!("{error:#}")));
    }
    for name in [
        "planned promotions",
        "forced promotions with a loss",
        "truncating promotions",
        "interrupted promotions",
        "moved clients",
        "refused reads at lost txids",
        "refused watches at lost txids",
    ] {
        assert!(total.get_count(name) > 0, "no {name:?} in {total:?}");
    }
}

#[test]
fn promotion_seeds_from_0_keep_every_guarantee() {
    run_seeds_and_check_coverage(0..10);
}

#[test]
fn promotion_seeds_from_10_keep_every_guarantee() {
    run_seeds_and_check_coverage(10..20);
}
