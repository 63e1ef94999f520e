//! What only the gRPC interface has: pipelines, reflection, health and message limits.

use std::collections::BTreeSet;
use std::time::SystemTime;

use futures::{TryStreamExt, stream};
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{ErrorCode, SERVER_TIME_HEADER, Timestamp, v1};
use prost::Message;
use tonic::Code;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;

use crate::support::*;

async fn start_server(token: &str) -> (Cluster, Api) {
    let cluster = Cluster::start_single_node(Default::default()).await;
    let api = cluster.create_api(Interface::Unary, 0, token);
    (cluster, api)
}

#[tokio::test]
async fn pipeline_answers_each_request_once_whatever_the_others_do() {
    const REQUEST_COUNT: u64 = 6000;
    let cluster = Cluster::start().await;
    let api = cluster.create_api(Interface::Pipeline, 0, ADMIN_TOKEN);
    let create_request = |id: u64| {
        let (tenant, key) = (format!("tenant-{}", id % 7), id.to_string());
        let operation = match id % 3 {
            0 => Some(Operation::Put(v1::PutRequest { tenant, key, ..Default::default() })),
            1 => Some(Operation::Get(v1::GetRequest { tenant, key, as_of: None })),
            _ => None,
        };
        v1::Request { id, operation }
    };
    let requests: Vec<_> = (0..REQUEST_COUNT).map(create_request).collect();
    let batches = requests
        .chunks(700)
        .map(|chunk| v1::RequestBatch { requests: chunk.into(), ..Default::default() });
    let batches = api.create_authorized_request(stream::iter(Vec::from_iter(batches)));
    let output = api.create_grpc_client().pipeline(batches).await.unwrap().into_inner();
    let mut responses =
        limit_time(output.map_ok(|batch| batch.responses).try_concat()).await.unwrap();
    responses.sort_by_key(|response| response.id);
    assert!(responses.iter().map(|response| response.id).eq(0..REQUEST_COUNT));
    let mut txids = BTreeSet::new();
    for v1::Response { id, outcome } in responses {
        match (id % 3, outcome.unwrap()) {
            (0, Outcome::Write(write)) => assert!(txids.insert(write.txid)),
            (1, Outcome::Get(get)) => assert_eq!(get.value, None),
            (2, Outcome::Error(error)) => assert_eq!(error.code(), ErrorCode::InvalidArgument),
            (_, outcome) => panic!("request {id} has outcome {outcome:?}"),
        }
    }
}

#[tokio::test]
async fn undecodable_message_gets_an_error_with_a_code() {
    let (_cluster, api) = start_server(ADMIN_TOKEN).await;
    let mutations = vec![v1::Mutation::default(); 300_000];
    let transaction = v1::TransactRequest { mutations, ..Default::default() };
    let request = v1::Request { id: 1, operation: Some(Operation::Transact(transaction.clone())) };
    let batch = v1::RequestBatch { requests: vec![request], ..Default::default() };
    let oversized = vec![0; (8 << 20) + 1];
    let nested_groups = vec![0x7b; 500_000];
    for (method, message, code, excerpt) in [
        ("Get", &b"\x12\x01\xff"[..], ErrorCode::InvalidArgument, "UTF-8"),
        ("Get", &nested_groups, ErrorCode::InvalidArgument, "recursion"),
        ("Pipeline", b"\x0a\x7f", ErrorCode::InvalidArgument, "decode"),
        ("MultiplexWatches", b"\x0a\x7f", ErrorCode::InvalidArgument, "decode"),
        ("Put", &oversized, ErrorCode::TooLarge, "8388608"),
        ("Pipeline", &oversized, ErrorCode::TooLarge, "8388608"),
        ("Transact", &transaction.encode_to_vec(), ErrorCode::TooLarge, "300000 fields"),
        ("Pipeline", &batch.encode_to_vec(), ErrorCode::TooLarge, "300003 fields"),
    ] {
        let result = api.send_raw_message(&format!("/logkv.v1.KeyValue/{method}"), message).await;
        let error = expect_error(result.map_err(convert_status), code, method);
        assert!(error.message.contains(excerpt), "{method}: {error}");
    }
    for path in ["/logkv.v1.KeyValue/Absent", "/logkv.v1.Admin/Get", "/logkv.v2.KeyValue/Get", "/"]
    {
        assert_eq!(api.send_raw_message(path, b"").await.unwrap_err().code(), Code::Unimplemented);
    }
}

#[tokio::test]
async fn response_and_refusal_carry_the_server_time() {
    let (_cluster, api) = start_server(ADMIN_TOKEN).await;
    let (mut grpc, start) = (api.create_grpc_client(), Timestamp::from(SystemTime::now()));
    let response =
        grpc.get_topology(api.create_authorized_request(v1::GetTopologyRequest {})).await.unwrap();
    let refusal = grpc.get_topology(v1::GetTopologyRequest {}).await.unwrap_err();
    assert_eq!(refusal.code(), Code::Unauthenticated);
    for metadata in [response.metadata(), refusal.metadata()] {
        let time_us: u64 =
            metadata.get(SERVER_TIME_HEADER).unwrap().to_str().unwrap().parse().unwrap();
        assert!(u128::from(time_us.abs_diff(start.0)) < TEST_TIMEOUT.as_micros());
    }
}

#[tokio::test]
async fn reflection_lists_the_services_without_a_token() {
    let (_cluster, api) = start_server("").await;
    let message_request = Some(MessageRequest::ListServices(String::new()));
    let requests = stream::iter([ServerReflectionRequest { host: String::new(), message_request }]);
    let mut reflection = ServerReflectionClient::new(api.channel);
    let mut responses = reflection.server_reflection_info(requests).await.unwrap().into_inner();
    let response = responses.message().await.unwrap().unwrap().message_response;
    let Some(MessageResponse::ListServicesResponse(list)) = response else {
        panic!("{response:?}")
    };
    for name in ["logkv.v1.KeyValue", "logkv.v1.Admin", "grpc.health.v1.Health"] {
        assert!(list.service.iter().any(|service| service.name == name), "no {name} in {list:?}");
    }
}

#[tokio::test]
async fn health_and_readiness_follow_the_sequencer() {
    let (mut cluster, api) = start_server("").await;
    let mut health = HealthClient::new(api.channel);
    let unknown = health.check(HealthCheckRequest { service: "absent".into() }).await;
    assert_eq!(unknown.unwrap_err().code(), Code::NotFound);
    let mut changes = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    let mut receive_status =
        async || limit_time(changes.message()).await.unwrap().unwrap().status();
    assert_eq!(receive_status().await, ServingStatus::Serving);
    cluster.sequencers[0].kill_process();
    assert_eq!(receive_status().await, ServingStatus::NotServing);
    let check = health.check(HealthCheckRequest { service: "logkv.v1.KeyValue".into() }).await;
    assert_eq!(check.unwrap().into_inner().status(), ServingStatus::NotServing);
    api.http.get("/readyz").await.expect_error(503, "unavailable", "sequencer");
    assert_eq!(api.http.get("/livez").await.status, 200);
}

#[tokio::test]
async fn status_details_are_a_standard_status_within_the_metadata_limit() {
    let (_cluster, api) = start_server(ADMIN_TOKEN).await;
    let key = "é\u{1}".repeat(341);
    let request = v1::TransactRequest {
        tenant: "acme".into(),
        conditions: vec![create_condition(&key, 1)],
        mutations: vec![v1::Mutation::delete(key)],
        ..Default::default()
    };
    let status = api
        .create_grpc_client()
        .transact(api.create_authorized_request(request))
        .await
        .unwrap_err();
    // Go's library turns a status whose details have another code into `Internal`.
    let details = tonic_types::Status::decode(status.details()).unwrap();
    assert_eq!((details.code, &*details.message), (status.code().into(), status.message()));
    assert_eq!(details.details[0].type_url, "type.googleapis.com/logkv.v1.Error");
    let error = v1::Error::decode(&*details.details[0].value).unwrap();
    assert!(error.message.ends_with("is absent; expected at txid 1"), "{error:?}");
    let headers = status.into_http::<()>().into_parts().0.headers;
    assert!(headers.values().map(|value| value.len()).sum::<usize>() < 7 << 10);
}
