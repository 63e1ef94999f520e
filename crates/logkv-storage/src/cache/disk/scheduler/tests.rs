//! Processes that share a model of a device. All times are virtual.

use std::collections::VecDeque;

use super::*;

const STEP: Duration = Duration::from_micros(20);
const PAGE_BYTES: u64 = 4 << 10;

/// The device serves one operation after another, and each then takes `latency` more.
#[derive(Clone, Copy)]
struct DeviceModel {
    reads_per_s: f64,
    latency: Duration,
}

const LOCAL_DISK: DeviceModel =
    DeviceModel { reads_per_s: 100e3, latency: Duration::from_micros(50) };
const NETWORK_DISK: DeviceModel =
    DeviceModel { reads_per_s: 160e3, latency: Duration::from_millis(1) };
const SMALL_NETWORK_DISK: DeviceModel = DeviceModel { reads_per_s: 16e3, ..NETWORK_DISK };

/// When a foreground read was added, and its tenant.
type Arrival = Option<(Instant, u64)>;

/// It has one in this many reads.
const LIGHT_TENANT: u64 = 1000;

/// Of the run's second half.
#[derive(Debug, Default)]
struct Outcome {
    /// The shares of the device's time.
    foreground_share: f64,
    background_share: f64,
    max_device_latency: Duration,
    max_read_latency: Duration,
    max_light_latency: Duration,
    last_refusal: Option<Refusal>,
}

fn create_scheduler(process_count: usize) -> Scheduler<u64, Arrival> {
    Scheduler::new(NonZeroU64::new(process_count as u64).unwrap(), |_| false)
}

fn add_read(scheduler: &mut Scheduler<u64, Arrival>, tenant: u64, now: Instant) {
    let responder = Some((now, tenant));
    let operation = Operation { length: PAGE_BYTES, transfer: PAGE_BYTES, responder };
    scheduler.add_operation(
        Class::Foreground(QueuedRequest::new(tenant, true, now)),
        operation,
        now,
    );
}

/// The processes together offer reads at `load` times the capacity, and unlimited operations of each of `causes`.
fn run_load(
    model: DeviceModel,
    process_count: usize,
    load: f64,
    background: (&[BackgroundCause], f64),
) -> Outcome {
    run_tenants((model, Duration::ZERO), process_count, (load, 100), background)
}

/// Like [`run_load`]. From the second half on, each completion is `added_latency` later.
fn run_tenants(
    (mut model, added_latency): (DeviceModel, Duration),
    process_count: usize,
    (load, heavy_tenant_count): (f64, u64),
    (causes, urgency): (&[BackgroundCause], f64),
) -> Outcome {
    let mut schedulers =
        Vec::from_iter((0..process_count).map(|_| create_scheduler(process_count)));
    schedulers.iter_mut().for_each(|scheduler| scheduler.set_rewrite_urgency(urgency));
    let (mut outcome, mut in_device) =
        (Outcome::default(), VecDeque::<(Instant, usize, usize)>::new());
    let (half_duration, mut idle_instant, mut read_count) =
        (Duration::from_millis(800), Instant::default(), 0);
    for step_index in 1..2 * half_duration.div_duration_f64(STEP) as u32 {
        let now = Instant::from_origin(STEP * step_index);
        if now.since_origin() == half_duration {
            outcome = Outcome::default();
            model.latency += added_latency;
        }
        while let Some((_, index, key)) = in_device.pop_front_if(|(end, ..)| *end <= now) {
            if let Some((arrival, tenant)) = schedulers[index].complete_operation(key, now).unwrap()
            {
                outcome.max_read_latency = outcome.max_read_latency.max(now - arrival);
                if tenant == LIGHT_TENANT {
                    outcome.max_light_latency = outcome.max_light_latency.max(now - arrival);
                }
            }
        }
        while (read_count as f64) < load * model.reads_per_s * now.since_origin().as_secs_f64() {
            read_count += 1;
            let tenant = match read_count as u64 % LIGHT_TENANT {
                0 => LIGHT_TENANT,
                remainder => remainder % heavy_tenant_count,
            };
            add_read(&mut schedulers[read_count % process_count], tenant, now);
        }
        for (index, scheduler) in schedulers.iter_mut().enumerate() {
            // The first reads show the latency of the idle device.
            for &cause in causes.iter().filter(|_| now.since_origin() > CHECK_INTERVAL) {
                while scheduler.background.count_items(cause) < 4 {
                    let length = MAX_TRANSFER_BYTES;
                    let operation = Operation { length, transfer: length, responder: None };
                    scheduler.add_operation(Class::Background(cause), operation, now);
                }
            }
            if now.since_origin().as_nanos().is_multiple_of(CHECK_INTERVAL.as_nanos()) {
                scheduler.check_progress(now);
            }
            scheduler.start_operations(now);
            for Started { key, is_background, transfer: length } in scheduler.started.drain(..) {
                let cost = (OPERATION_COST_BYTES + length) as f64 / SMALL_READ_COST as f64;
                let duration = Duration::from_secs_f64(cost / model.reads_per_s);
                idle_instant = idle_instant.max(now) + duration;
                in_device.push_back((idle_instant + model.latency, index, key));
                let latency = idle_instant + model.latency - now;
                outcome.max_device_latency = outcome.max_device_latency.max(latency);
                *match is_background {
                    true => &mut outcome.background_share,
                    false => &mut outcome.foreground_share,
                } += duration.div_duration_f64(half_duration);
            }
            scheduler.refused.drain(..).for_each(|(_, cause)| outcome.last_refusal = Some(cause));
        }
    }
    outcome
}

#[test]
fn tenant_that_overloads_a_device_delays_another_by_at_most_its_own_depth() {
    for (model, process_count, max_latency_ms) in
        [(LOCAL_DISK, 1, 1), (LOCAL_DISK, 3, 2), (NETWORK_DISK, 1, 2), (SMALL_NETWORK_DISK, 3, 7)]
    {
        let outcome = run_tenants((model, Duration::ZERO), process_count, (2.0, 1), (&[], 0.0));
        let latencies = model.latency..Duration::from_millis(max_latency_ms);
        assert!(latencies.contains(&outcome.max_light_latency), "{outcome:?}");
        assert_eq!(outcome.last_refusal, Some(Refusal::Overloaded));
    }
}

#[test]
fn device_that_becomes_slow_or_a_late_thread_causes_no_queue() {
    for (added_latency_ms, load) in [(2, 0.2), (2, 0.8), (5, 0.35), (10, 0.18)] {
        let added_latency = Duration::from_millis(added_latency_ms);
        let outcome = run_tenants((LOCAL_DISK, added_latency), 1, (load, 100), (&[], 0.0));
        assert!(outcome.max_read_latency < added_latency + 10 * STEP, "{outcome:?}");
        assert!(outcome.foreground_share > 0.99 * load, "{outcome:?}");
        assert_eq!(outcome.last_refusal, None);
    }
}

#[test]
fn device_that_many_tenants_overload_is_fully_used_with_a_bounded_queue_of_its_own() {
    for (model, process_count, max_latency_ms) in
        [(LOCAL_DISK, 1, 2), (LOCAL_DISK, 3, 2), (NETWORK_DISK, 1, 3), (SMALL_NETWORK_DISK, 3, 7)]
    {
        let outcome = run_load(model, process_count, 2.0, (&[], 0.0));
        assert!(outcome.foreground_share > 0.98, "{outcome:?}");
        assert!(outcome.max_device_latency < Duration::from_millis(max_latency_ms), "{outcome:?}");
        assert!(outcome.max_read_latency < Duration::from_millis(210), "{outcome:?}");
        assert_eq!(outcome.last_refusal, Some(Refusal::Overloaded));
    }
}

#[test]
fn background_takes_what_the_foreground_leaves_without_delaying_it() {
    for load in [0.0, 0.3, 0.75] {
        let outcome = run_load(LOCAL_DISK, 3, load, (&[BackgroundCause::Rewrite], 0.0));
        assert!(outcome.background_share > 0.9 * (1.0 - load), "{outcome:?}");
        assert!(outcome.max_read_latency < Duration::from_millis(1), "{outcome:?}");
        assert_eq!(outcome.last_refusal, None);
    }
}

#[test]
fn share_of_a_background_with_a_backlog_grows_on_an_overloaded_device() {
    for model in [LOCAL_DISK, SMALL_NETWORK_DISK, NETWORK_DISK] {
        let outcome = run_load(model, 1, 2.0, (&[BackgroundCause::Write], 0.0));
        // It starts at a fifteenth.
        assert!((0.1..0.2).contains(&outcome.background_share), "{outcome:?}");
    }
}

#[test]
fn share_of_rewrites_on_an_overloaded_device_follows_their_urgency() {
    for (urgency, expected) in [(0.0, 0.05..0.07), (0.5, 0.18..0.22), (1.0, 0.42..0.52)] {
        let causes = [BackgroundCause::Compaction, BackgroundCause::Rewrite];
        let outcome = run_load(LOCAL_DISK, 3, 2.0, (&causes, urgency));
        assert!(expected.contains(&outcome.background_share), "{outcome:?} at urgency {urgency}");
    }
}

#[test]
fn urgent_rewrites_get_their_share_of_reads_that_start_together() {
    let (mut scheduler, now) = (create_scheduler(1), Instant::default());
    scheduler.set_rewrite_urgency(1.0);
    scheduler.check_progress(now);
    for _ in 0..100 {
        add_read(&mut scheduler, 0, now);
        let operation = Operation { length: MAX_TRANSFER_BYTES, transfer: 0, responder: None };
        scheduler.add_operation(Class::Background(BackgroundCause::Rewrite), operation, now);
    }
    scheduler.start_operations(now);
    let rewrite_count = scheduler.started.iter().filter(|started| started.is_background).count();
    assert_eq!((scheduler.started.len() - rewrite_count, rewrite_count), (64, 4));
}

#[test]
fn writes_precede_rewrites_and_replays_without_starving_them() {
    let causes = [BackgroundCause::Write, BackgroundCause::Rewrite, BackgroundCause::Replay];
    let mut queue = BackgroundQueue::new();
    // A cause that has been idle has no credit from that time.
    (0..100).for_each(|_| queue.push_item(causes[0], 1, causes[0]));
    while queue.pop_item(1).is_some() {}
    causes.repeat(100).into_iter().for_each(|cause| queue.push_item(cause, 1, cause));
    let items = Vec::from_iter((0..82).map_while(|_| queue.pop_item(1)));
    assert_eq!(
        causes.map(|cause| items.iter().filter(|item| **item == cause).count()),
        [63, 16, 3]
    );
}

#[test]
fn device_without_completions_is_unresponsive_then_stalled_and_never_overloaded() {
    let (mut scheduler, mut refusals) = (create_scheduler(1), Vec::new());
    for check_index in 0..OVERDUE_CHECK_COUNT as u32 {
        let now = Instant::from_origin(CHECK_INTERVAL * check_index);
        (0..1000).for_each(|_| add_read(&mut scheduler, 0, now));
        scheduler.start_operations(now);
        scheduler.check_progress(now);
        refusals.extend(scheduler.refused.drain(..).map(|(_, refusal)| refusal));
    }
    assert_eq!(refusals.len() as u64, 1000 * OVERDUE_CHECK_COUNT);
    refusals.dedup();
    assert_eq!(refusals, [Refusal::Backlog, Refusal::Unresponsive, Refusal::Stalled]);
    for Started { key, .. } in std::mem::take(&mut scheduler.started) {
        assert_eq!(scheduler.complete_operation(key, Instant::default()), None);
    }
    scheduler.check_progress(Instant::default());
    assert!(!scheduler.is_stalled() && !scheduler.needs_checks());
}
