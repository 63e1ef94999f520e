//! Samples find the busiest and the throttled among many tenants.

use std::time::Duration;

use logkv_log::activity::{ActivityKind, ActivitySampler, SampleCountdown};
use logkv_protocol::Tenant;
use logkv_runtime::testing::TestNetwork;

#[tokio::test(start_paused = true)]
async fn rates_of_the_top_tenants_are_unbiased_and_end_with_their_load() {
    let environment = TestNetwork::new(1).create_host("node").get_environment();
    let (sampler, countdown) =
        (ActivitySampler::new(environment.clone()), SampleCountdown::default());
    let names: Vec<_> = (0..40_000).map(|index| format!("tenant-{index}")).collect();
    let tenants: Vec<_> = names.iter().map(|name| Tenant::parse(name).unwrap()).collect();
    for _ in 0..20 {
        for (index, tenant) in tenants.iter().cycle().take(200_000).enumerate() {
            sampler.count_events(&countdown, ActivityKind::Read, *tenant, 1);
            if index % 10 == 0 {
                sampler.count_events(&countdown, ActivityKind::Read, tenants[0], 1);
                // A unary call has a countdown of its own.
                sampler.count_events(&countdown.clone(), ActivityKind::Read, tenants[1], 1);
            }
        }
        (0..3).for_each(|_| sampler.count_refusal(tenants[2]));
        environment.sleep(Duration::from_secs(1)).await;
        assert!(sampler.collect_rates().len() <= 11);
    }
    let rates = sampler.collect_rates();
    let [pipelined, unary, throttled] = [0, 1, 2].map(|index| &rates[&tenants[index].hash]);
    for ratio in
        [pipelined.reads_per_s / 20e3, unary.reads_per_s / 20e3, throttled.throttled_per_s / 3.0]
    {
        assert!((0.8..1.2).contains(&ratio), "{rates:?}");
    }
    environment.sleep(Duration::from_secs(60)).await;
    assert!(sampler.collect_rates().is_empty());
}
