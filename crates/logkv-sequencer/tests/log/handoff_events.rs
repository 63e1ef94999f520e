//! The admin events of handoffs and upgrades, whose sequencers fail.

use std::time::Duration;

use logkv_log::admin_event::{Operator, TIME_KEY_PREFIX};
use logkv_log::format::Epoch;
use logkv_log::state::SettingsChange;
use logkv_log::wire::Call;
use logkv_protocol::{ErrorCode, Result};
use logkv_storage::envelope::FormatVersion;
use logkv_storage::testing::Fault;

use crate::support::{Node, Sequencer, Store, sleep_ms, wait_until};

const UPGRADE: Call = Call::ChangeSettings(SettingsChange::UpgradeFormat(FormatVersion::V6));

async fn send_call(node: &Node, call: Call) -> Result<()> {
    let operator = Operator { writer: "admin".into(), label: String::new() };
    node.client.call_as_operator(operator, call).await
}

async fn count_events(store: &Store) -> usize {
    store.read_log().await.iter().filter(|row| row.key.starts_with(TIME_KEY_PREFIX)).count()
}

fn stall_puts(sequencer: &Sequencer, prefix: &'static str) {
    let fault = Fault::Delay(Duration::from_secs(3600));
    sequencer.bucket.set_faults(move |request| request.matches("PUT", prefix).then_some(fault));
}

async fn wait_for_put(sequencer: &Sequencer, prefix: &'static str) {
    let initial_count = sequencer.bucket.count_requests("PUT", prefix);
    wait_until(10, || sequencer.bucket.count_requests("PUT", prefix) > initial_count).await;
}

async fn start_store_in_format_5() -> (Store, Sequencer, Node) {
    let store = Store::new(1);
    store.create_in_format(FormatVersion::V5).await;
    let (sequencer, node) = (store.start_sequencer("a"), store.start_node("node").await);
    node.put_key("key").await;
    (store, sequencer, node)
}

#[tokio::test(start_paused = true)]
async fn takeover_does_not_wait_for_a_stalled_read_of_the_handoff_request() {
    let store = Store::new(1);
    let (active, standby, node) = store.start_cluster().await;
    let fault = Fault::Delay(Duration::from_secs(3600));
    standby.bucket.set_faults(move |request| request.matches("GET", "handoffs/").then_some(fault));
    active.host.kill_process();
    wait_until(5, || node.client.get_view().epoch == Epoch(2)).await;
    node.put_key("key").await;
}

#[tokio::test(start_paused = true)]
async fn each_handoff_has_one_event_even_if_the_holder_cannot_upload() {
    let store = Store::new(1);
    let (active, _standby, node) = store.start_cluster().await;
    for epoch in 1..=3 {
        sleep_ms(1000).await;
        if epoch == 3 {
            stall_puts(&active, "log/");
        }
        for _ in 0..2 {
            send_call(&node, Call::Handoff(Epoch(epoch))).await.unwrap();
            assert_eq!(count_events(&store).await, epoch as usize);
        }
    }
    sleep_ms(1000).await;
    assert!(store.list_names("handoffs/").await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn handoff_has_one_event_if_its_standby_pauses_or_restarts() {
    for (delay_ms, is_restart) in [(1000, false), (2000, false), (10, true), (200, true)] {
        let store = Store::new(1);
        let (_active, standby, node) = store.start_cluster().await;
        sleep_ms(1000).await;
        standby.host.pause_process();
        let (outcome, _successor) =
            tokio::join!(send_call(&node, Call::Handoff(Epoch(1))), async {
                sleep_ms(delay_ms).await;
                if is_restart {
                    standby.host.kill_process();
                } else {
                    standby.host.resume_process(Duration::ZERO);
                }
                is_restart.then(|| store.start_sequencer("b"))
            });
        outcome.unwrap();
        assert_eq!(count_events(&store).await, 1, "{delay_ms} ms, restart: {is_restart}");
        sleep_ms(1000).await;
        assert!(store.list_names("handoffs/").await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn refused_handoff_has_no_event() {
    for prefix in ["epochs/", "log/"] {
        let store = Store::new(1);
        let (_active, standby, node) = store.start_cluster().await;
        sleep_ms(1000).await;
        stall_puts(&standby, prefix);
        let (mut outcome, ()) = tokio::join!(send_call(&node, Call::Handoff(Epoch(1))), async {
            wait_for_put(&standby, prefix).await;
            sleep_ms(300).await;
            standby.host.kill_process();
        });
        if outcome.as_ref().is_err_and(|error| error.get_code() == ErrorCode::OutcomeUnknown) {
            outcome = send_call(&node, Call::Handoff(Epoch(1))).await;
        }
        assert_eq!(outcome.map_err(|error| error.get_code()), Err(ErrorCode::InvalidArgument));
        assert_eq!(count_events(&store).await, 0, "{prefix}");
    }
}

#[tokio::test(start_paused = true)]
async fn upgrade_has_one_event_wherever_its_sequencer_is_killed() {
    for prefix in ["epochs/", "handoffs/", "log/0000000003/"] {
        let (store, sequencer, node) = start_store_in_format_5().await;
        stall_puts(&sequencer, prefix);
        let (outcome, _successor) = tokio::join!(send_call(&node, UPGRADE), async {
            wait_for_put(&sequencer, prefix).await;
            sequencer.host.kill_process();
            store.start_sequencer("a")
        });
        outcome.unwrap();
        assert_eq!(node.client.get_status().await.unwrap().format_version, 6);
        assert_eq!(count_events(&store).await, 1, "{prefix}");
    }
}

#[tokio::test(start_paused = true)]
async fn abandoned_upgrade_has_no_event() {
    let (store, sequencer, node) = start_store_in_format_5().await;
    stall_puts(&sequencer, "epochs/");
    tokio::select! {
        biased;
        () = wait_for_put(&sequencer, "epochs/") => {}
        outcome = send_call(&node, UPGRADE) => panic!("the upgrade returned {outcome:?}"),
    }
    [sequencer.host, node.host].iter().for_each(|host| host.kill_process());
    let (_successor, node) = (store.start_sequencer("a"), store.start_node("other").await);
    node.put_key("key").await;
    assert_eq!(node.client.get_status().await.unwrap().format_version, 5);
    assert_eq!(count_events(&store).await, 0);
}
