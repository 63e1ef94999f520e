//! Histories in reverse, whose cost must follow their limit.

use logkv_index::{HistoryQuery, IndexConfig};
use logkv_protocol::{KeySelector, Tenant, Txid};

use crate::cold_scans::start_node;
use crate::fixture::{Fixture, TENANT, create_put, create_value, format_key};
use crate::support::platform::run_on_virtual_time;
use crate::support::reads::read_newest;

const VERSION_COUNT: u64 = 60_000;

#[test]
fn newest_transactions_cost_a_small_part_of_a_long_history() {
    run_on_virtual_time(1, async |environment| {
        let config = IndexConfig { flush_record_count: 20_000, ..IndexConfig::default() };
        let fixture = Fixture::start(&environment, config).await;
        // The versions of one key are followed by distinct keys in no order, and then by unrelated ones.
        let create_write = |serial| {
            let key = match serial / VERSION_COUNT {
                0 => "hot".into(),
                1 => format!("wide/{}", format_key(serial * 7919 % VERSION_COUNT)),
                _ => format!("other/{}", format_key(serial)),
            };
            create_put(TENANT, key, create_value(serial, 500))
        };
        fixture.write_range(0..3 * VERSION_COUNT, create_write).await;
        fixture.wait_until_indexed().await;
        let (tenant, through) = (Tenant::parse(TENANT).unwrap(), fixture.store.get_head_txid());
        let cases = [
            (KeySelector::Key("hot".into()), VERSION_COUNT),
            (KeySelector::Prefix("ho".into()), VERSION_COUNT),
            (KeySelector::Prefix("wide/".into()), 2 * VERSION_COUNT),
            (KeySelector::Prefix(String::new()), 3 * VERSION_COUNT),
        ];
        for (selector, end_serial) in cases {
            let node = start_node(&fixture, 1 << 30, 0).await;
            let query = HistoryQuery { tenant, selector: &selector, after: Txid::ZERO, through };
            let newest = read_newest(node.get_index(TENANT), query, 10, 10).await.unwrap();
            let values = newest.iter().map(|each| each.changes[0].value.clone().unwrap());
            let expected =
                (end_serial - 10..end_serial).rev().map(|serial| create_value(serial, 500));
            assert!(values.eq(expected), "{selector:?}");
            let read_bytes = node.bucket.take_counts().read_bytes;
            println!("{selector:?}: {read_bytes} bytes");
            assert!(
                read_bytes < VERSION_COUNT * 500 / 5,
                "{selector:?} has read {read_bytes} bytes"
            );
        }
    });
}
