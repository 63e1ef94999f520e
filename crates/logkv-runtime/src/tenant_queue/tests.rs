//! A resource that serves 10 items in each millisecond, under twice that load.

use std::collections::BTreeMap;

use super::*;

const LIMITS: QueueLimits = QueueLimits {
    unit_cost: 1,
    max_backlog: Duration::from_millis(100),
    max_delay: Duration::from_millis(200),
};
const ITEMS_PER_MS: u64 = 10;
const DURATION_MS: u64 = 20_000;

/// Requests of one kind: one in each `interval_ms` from each of `tenants`.
struct Load {
    tenants: std::ops::Range<u64>,
    interval_ms: u64,
    /// The items that a request queues once its first has started.
    later_item_count: u64,
}

#[derive(Debug, Default)]
struct Outcome {
    request_count: u64,
    completed_count: u64,
    max_latency_ms: u64,
}

fn run_loads<const N: usize>(loads: [Load; N]) -> [Outcome; N] {
    let mut queue = TenantQueue::new(LIMITS);
    let mut outcomes = [(); N].map(|()| Outcome::default());
    let (mut requests, mut ids, cost_per_s) = (BTreeMap::new(), 0.., ITEMS_PER_MS as f64 * 1e3);
    for time_ms in 0..DURATION_MS {
        let now = Instant::from_origin(Duration::from_millis(time_ms));
        for (load_index, load) in loads.iter().enumerate() {
            let tenants = load.tenants.clone().skip((time_ms % load.interval_ms) as usize);
            for (tenant, id) in tenants.step_by(load.interval_ms as usize).zip(&mut ids) {
                let request = QueuedRequest::new(tenant, true, now);
                outcomes[load_index].request_count += 1;
                if queue.push_item((request.clone(), 1, id), cost_per_s, now).is_ok() {
                    requests.insert(id, (request, load_index, time_ms, 0));
                }
            }
        }
        queue.refuse_overdue_items(now, |id: u64| {
            assert_eq!(requests.remove(&id).unwrap().3, 0, "a started request was refused");
        });
        for _ in 0..ITEMS_PER_MS {
            let Some(id) = queue.pop_item(now).map(Result::unwrap) else { break };
            let (request, load_index, start_ms, served_count) = requests.get_mut(&id).unwrap();
            let (load, outcome) = (&loads[*load_index], &mut outcomes[*load_index]);
            *served_count += 1;
            for _ in (0..load.later_item_count).filter(|_| *served_count == 1) {
                queue.push_item((request.clone(), 1, id), cost_per_s, now).unwrap();
            }
            if *served_count == 1 + load.later_item_count {
                outcome.completed_count += 1;
                outcome.max_latency_ms = outcome.max_latency_ms.max(time_ms - *start_ms);
            }
        }
    }
    let completed_items = loads.iter().zip(&outcomes);
    let item_count: u64 = completed_items
        .map(|(load, outcome)| outcome.completed_count * (1 + load.later_item_count))
        .sum();
    assert!(item_count * 100 > ITEMS_PER_MS * DURATION_MS * 98, "{item_count} {outcomes:?}");
    outcomes
}

#[test]
fn large_requests_succeed_as_often_as_small_ones() {
    let outcomes = run_loads([
        Load { tenants: 0..1000, interval_ms: 101, later_item_count: 0 },
        Load { tenants: 0..1000, interval_ms: 997, later_item_count: 9 },
    ]);
    for outcome in outcomes {
        let success_ratio = outcome.completed_count as f64 / outcome.request_count as f64;
        assert!(success_ratio > 0.45 && outcome.max_latency_ms < 300, "{outcome:?}");
    }
}

#[test]
fn light_tenants_are_not_refused_beside_many_heavy_ones_whose_shares_are_equal() {
    let [light, heavy, heaviest] = run_loads([
        Load { tenants: 0..2000, interval_ms: 2003, later_item_count: 0 },
        Load { tenants: 2000..2200, interval_ms: 31, later_item_count: 0 },
        Load { tenants: 3000..3200, interval_ms: 13, later_item_count: 0 },
    ]);
    assert!(light.completed_count == light.request_count && light.max_latency_ms < 30, "{light:?}");
    assert!(heaviest.completed_count * 4 < heavy.completed_count * 5, "{heavy:?} {heaviest:?}");
}

#[test]
fn tenant_with_huge_requests_causes_no_refusal_of_the_others() {
    let [others, _] = run_loads([
        Load { tenants: 0..1000, interval_ms: 251, later_item_count: 0 },
        Load { tenants: 1000..1001, interval_ms: 10, later_item_count: 500 },
    ]);
    assert!(others.request_count - others.completed_count < 10, "{others:?}");
    assert!(others.max_latency_ms < 50, "{others:?}");
}

#[test]
fn request_that_may_not_be_refused_does_not_starve() {
    let (mut queue, start) = (TenantQueue::new(LIMITS), Instant::default());
    let push_item = |queue: &mut TenantQueue<u64>, tenant, cost, now| {
        queue.push_item((QueuedRequest::new(tenant, false, now), cost, tenant), 1.0, now).unwrap();
    };
    push_item(&mut queue, 0, 1000, start);
    queue.pop_item(start);
    push_item(&mut queue, 0, 1, start);
    // Levels count only once it has waited for 3 ms.
    let served_ms = (4..1000).find(|&time_ms| {
        let now = start + Duration::from_millis(time_ms);
        push_item(&mut queue, time_ms, 1, now);
        queue.refuse_overdue_items(now, |tenant| panic!("tenant {tenant} was refused"));
        queue.pop_item(now) == Some(Ok(0))
    });
    assert!(matches!(served_ms, Some(201..=202)), "{served_ms:?}");
}

#[test]
fn light_tenant_overtakes_a_heavy_one_only_in_a_queue_that_is_not_short() {
    for (wait_ms, expected) in [(1, "heavy"), (10, "light")] {
        let (mut queue, start) = (TenantQueue::new(LIMITS), Instant::default());
        queue
            .push_item(
                (QueuedRequest::new(1, true, start), 1000 * LIMITS.unit_cost, "earlier"),
                1e12,
                start,
            )
            .unwrap();
        assert_eq!(queue.pop_item(start), Some(Ok("earlier")));
        let now = start + Duration::from_millis(wait_ms);
        for (tenant, instant, item) in [(1, start, "heavy"), (2, now, "light")] {
            queue
                .push_item(
                    (QueuedRequest::new(tenant, true, instant), LIMITS.unit_cost, item),
                    1e12,
                    instant,
                )
                .unwrap();
        }
        assert_eq!(queue.pop_item(now), Some(Ok(expected)));
    }
}
