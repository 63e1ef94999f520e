//! Promotions of a continuous copy.

use logkv_simulator::{Summary, run_promotion_seed};

#[test]
fn promotion_seeds_keep_every_guarantee() {
    let mut total = Summary::default();
    for seed in 0..20 {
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
