//! Promotions of a continuous copy.

use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use logkv_simulator::world::{BucketFault, Effect};
use logkv_simulator::{Summary, run_promotion_seed};

use crate::support::run_scenario;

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
        "fast epochs",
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

/// The check of the txids' order after a forced promotion relies on this.
#[test]
fn source_commits_nothing_during_an_outage_that_overlaps_an_earlier_fault() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (store, duration) = (&scenario.cluster.store, Duration::from_secs(5));
            let effect = Effect::DelayResponse(Duration::from_millis(50));
            store.add_fault(
                BucketFault { filter: <_>::default(), probability: 1.0, effect },
                duration,
            );
            store.add_outage(duration);
            scenario.sleep_ms(2000).await;
            let object_count = store.copy_archive().len();
            scenario.sleep_ms(2500).await;
            ensure!(store.copy_archive().len() == object_count, "an object was stored");
            Ok(())
        },
    );
}
