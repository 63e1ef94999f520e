//! Promotions of a continuous copy.

use std::ops::Range;

use logkv_simulator::{Summary, run_promotion_seed};

fn run_seeds(seeds: Range<u64>) -> Summary {
    let mut total = Summary::default();
    for seed in seeds {
        total.add_summary(&run_promotion_seed(seed).unwrap_or_else(|error| panic!("{error:#}")));
    }
    total
}

#[test]
fn promotion_seeds_keep_every_guarantee() {
    let (later_seeds, mut total) = (std::thread::spawn(|| run_seeds(10..20)), run_seeds(0..10));
    total.add_summary(&later_seeds.join().unwrap());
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
