//! Followers under faults, and the clusters that start on their copies.

use logkv_simulator::{Summary, run_copy_seed};

#[test]
fn copy_seeds_keep_every_guarantee() {
    let mut total = Summary::default();
    for seed in 0..16 {
        total.add_summary(&run_copy_seed(seed).unwrap_or_else(|error| panic!("{error:#}")));
    }
    for name in [
        "fast epochs",
        "verified copies",
        "killed followers",
        "promoted followers",
        "objects deleted from a copy",
    ] {
        assert!(total.get_count(name) > 0, "no {name:?} in {total:?}");
    }
}
