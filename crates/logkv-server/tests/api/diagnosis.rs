//! Responses show their stages, and the status names the tenant that costs the most.

use std::collections::BTreeMap;

use logkv_protocol::v1;
use serde_json::json;

use crate::support::*;

/// Returns the milliseconds of each stage in a `Server-Timing` header.
fn parse_stages(header: &str) -> BTreeMap<&str, f64> {
    let stages = header.split(", ").map(|stage| stage.split_once(";dur=").unwrap());
    stages.map(|(name, duration)| (name, duration.parse().unwrap())).collect()
}

#[tokio::test]
async fn stages_of_a_write_add_up_to_its_total_in_both_interfaces() {
    let cluster = Cluster::start_single_node(Default::default()).await;
    let api = cluster.create_api(Interface::Unary, 0, ADMIN_TOKEN);
    let reply = api.http.send("PUT", "/v1/tenants/acme/keys/k", &[], "value").await;
    let put = v1::PutRequest { tenant: "acme".into(), key: "k".into(), ..Default::default() };
    let response = api.create_grpc_client().put(api.create_authorized_request(put)).await.unwrap();
    let grpc_header = response.metadata().get("server-timing").unwrap().to_str().unwrap();
    for header in [reply.get_header("server-timing"), grpc_header] {
        let mut stages = parse_stages(header);
        let total_ms = stages.remove("total").unwrap();
        assert!(stages["commit"] > 0.0, "{header}");
        assert!((total_ms - stages.values().sum::<f64>()).abs() < 0.1, "{header}");
    }
    let error = api.http.get("/v1/tenants/acme/keys/absent").await;
    assert!(parse_stages(error.get_header("server-timing")).contains_key("total"));
}

#[tokio::test]
async fn few_diffs_rank_above_many_gets_and_leave_the_request_threads() {
    logkv_server::install_metrics_recorder();
    let cluster = Cluster::start_single_node(Default::default()).await;
    let http = cluster.create_api(Interface::Unary, 0, ADMIN_TOKEN).http;
    let create_put =
        |index| json!({"op": "put", "key": format!("{index}"), "value": "v".repeat(1000)});
    let body = json!({"mutations": Vec::from_iter((0..1000).map(create_put))}).to_string();
    let reply = http.send("POST", "/v1/tenants/costly/transactions", &[], body).await;
    let from_txid = reply.parse_json()["txid"].as_u64().unwrap() - 1;
    wait_until(async || {
        let diff = http.get(&format!("/v1/tenants/costly/diff?from={from_txid}&limit=1000")).await;
        assert_eq!(diff.status, 200);
        for _ in 0..3 {
            assert_eq!(http.get("/v1/tenants/frequent/keys/k").await.status, 404);
        }
        let tenants = &http.get("/v1/status").await.parse_json()["busiest_tenants"];
        let exceeds = |left: usize, right: usize, field: &str| {
            tenants[left][field].as_f64() > tenants[right][field].as_f64()
        };
        (tenants[0]["tenant"] == "costly" && exceeds(1, 0, "reads_per_s"))
            && (exceeds(0, 1, "cpu_cores") && exceeds(0, 1, "bytes_per_s"))
            && http.get("/metrics").await.get_text().contains("logkv_bulk_reads_total")
    })
    .await;
}
