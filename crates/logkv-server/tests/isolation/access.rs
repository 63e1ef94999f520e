//! A request's token, tenant incarnation and deadline hold when it runs, also on another node.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use futures::{StreamExt, TryStreamExt};
use logkv_protocol::ErrorCode::{Unauthenticated, Unavailable};
use logkv_protocol::v1::request::Operation;
use logkv_protocol::{Txid, v1};

use crate::support::*;

fn create_diff(tenant: &str) -> Operation {
    let from = Some(Txid::ZERO.into());
    Operation::Diff(v1::DiffRequest { tenant: tenant.into(), from, ..Default::default() })
}

fn create_add_operation(tenant: &str) -> Operation {
    Operation::Transact(create_transaction(tenant, vec![create_add("counter")]))
}

#[tokio::test(start_paused = true)]
async fn node_that_has_not_seen_a_deletion_forwards_no_read_to_the_next_tenant() {
    let cluster = Cluster::start(2, |_| {}).await;
    let tenant = cluster.find_remote_tenant(1).await;
    // The second round has a stored name that is not the public one.
    for _ in 0..2 {
        let token = cluster.create_token(&tenant).await;
        sleep_s(10).await;
        let session = cluster.nodes[1].open_session(&token).unwrap();
        session.get(create_get(&tenant, "secret")).await.unwrap();
        cluster.network.partition_hosts(&get_host_name(1), SEQUENCER_HOST);
        cluster.delete_tenant(&tenant).await;
        cluster.put_value(&tenant, "secret", 1).await;
        assert!(cluster.nodes[1].open_session(&token).is_ok(), "the node has seen the deletion");

        let (keys, pipeline) = (vec!["secret".into()], Pipeline::open(&session));
        let batch = create_batch([
            Operation::Get(create_get(&tenant, "secret")),
            Operation::BatchGet(v1::BatchGetRequest { tenant: tenant.clone(), keys, as_of: None }),
            Operation::Scan(v1::ScanRequest { tenant: tenant.clone(), ..Default::default() }),
        ]);
        let replay = async {
            let request = v1::HistoryRequest { tenant: tenant.clone(), ..Default::default() };
            session.history(request).await?.try_collect::<Vec<_>>().await
        };
        let (get, replay, ()) = tokio::join!(
            session.get(create_get(&tenant, "secret")),
            replay,
            pipeline.send_batch(batch)
        );
        assert_eq!(get.map_err(|error| error.get_code()), Err(Unauthenticated));
        assert_eq!(replay.map(drop).map_err(|error| error.get_code()), Err(Unauthenticated));
        assert_eq!(pipeline.read_errors().await, [Some(Unauthenticated); 3]);
        cluster.network.heal_partitions();
    }
}

#[tokio::test(start_paused = true)]
async fn client_cannot_name_an_incarnation() {
    let cluster = Cluster::start(1, |_| {}).await;
    for tenant in ["acme.0", "acme.c"] {
        let error = cluster.admin.get(create_get(tenant, "key")).await.unwrap_err();
        assert!(error.message.contains("does not match"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn requests_behind_unread_responses_do_not_run_after_a_revocation() {
    let cluster = Cluster::start(1, |_| {}).await;
    cluster.put_value("acme", "large", VALUE_BYTES).await;
    let token = cluster.create_token("acme").await;
    let pipeline = Pipeline::open(&cluster.nodes[0].open_session(&token).unwrap());
    pipeline.fill_outbox("acme").await;
    let get = Operation::Get(create_get("acme", "key"));
    pipeline
        .send_batch(create_batch([get, create_diff("acme"), create_add_operation("acme")]))
        .await;
    cluster.revoke_token(&token).await;
    sleep_s(21).await;
    let errors = pipeline.read_errors().await;
    assert_eq!(errors[16..], [Some(Unauthenticated); 3]);
    assert!(!cluster.has_key("acme", "counter").await);
}

#[tokio::test(start_paused = true)]
async fn queued_write_does_not_run_after_its_client_has_gone() {
    let cluster = Cluster::start(1, |_| {}).await;
    cluster.put_value("acme", "large", VALUE_BYTES).await;
    let pipeline = Pipeline::open(&cluster.admin);
    pipeline.fill_outbox("acme").await;
    pipeline.send_batch(create_batch([create_add_operation("acme")])).await;
    drop(pipeline);
    sleep_s(5).await;
    assert!(!cluster.has_key("acme", "counter").await);
}

#[tokio::test(start_paused = true)]
async fn add_is_not_sent_after_the_timeout_of_its_batch() {
    let cluster = Cluster::start(1, |_| {}).await;
    let pipeline = Pipeline::open(&cluster.admin);
    cluster.sequencer.pause_process();
    sleep_s(2).await;
    let batch = create_batch([create_add_operation("acme")]);
    pipeline.send_batch(v1::RequestBatch { timeout_ms: 500, ..batch }).await;
    cluster.sequencer.resume_process(Default::default());
    assert_eq!(pipeline.read_errors().await, [Some(Unavailable)]);
    sleep_s(15).await;
    assert!(!cluster.has_key("acme", "counter").await);
}

#[tokio::test(start_paused = true)]
async fn unread_pipeline_holds_no_permit_that_others_need() {
    let cluster = Cluster::start(1, |config| config.max_waiting_requests = 100).await;
    cluster.put_value("acme", "large", VALUE_BYTES).await;
    let unread = Pipeline::open(&cluster.open_session("acme").await);
    unread.fill_outbox("acme").await;
    unread.send_batch(create_batch(vec![create_add_operation("acme"); 200])).await;
    let other = Pipeline::open(&cluster.open_session("other").await);
    other.send_batch(create_batch([create_diff("other"), create_add_operation("other")])).await;
    assert_eq!(other.read_errors().await, [None; 2]);
    sleep_s(30).await;
    assert_eq!(unread.read_errors().await, [None; 216]);
}

#[tokio::test(start_paused = true)]
async fn revocation_ends_a_watch_without_credit() {
    let cluster = Cluster::start(1, |_| {}).await;
    cluster
        .set_limits("acme", v1::TenantLimits { watch_count: Some(1), ..Default::default() })
        .await;
    let token = cluster.create_token("acme").await;
    let commands = futures::stream::iter([Ok(crate::streams::create_open_commands("acme", 0..1))]);
    let session = cluster.nodes[0].open_session(&token).unwrap();
    let updates = session.multiplex_watches(commands.chain(futures::stream::pending()).boxed());
    tokio::spawn(updates.count());
    sleep_s(1).await;
    for _ in 0..2 {
        cluster.put_value("acme", "large", VALUE_BYTES).await;
    }
    let request = v1::WatchRequest { tenant: "acme".into(), ..Default::default() };
    assert!(cluster.admin.watch(request.clone()).await.is_err());
    cluster.revoke_token(&token).await;
    sleep_s(5).await;
    cluster.admin.watch(request).await.map(drop).unwrap();
}

#[tokio::test(start_paused = true)]
async fn cursors_of_a_token_listing_hold_no_id_of_the_previous_tenant() {
    let cluster = Cluster::start(1, |_| {}).await;
    let (mut ids, scope) = ([Vec::new(), Vec::new()], v1::Scope::Read.into());
    let mut token = String::new();
    for tenant_ids in &mut ids {
        cluster.delete_tenant("acme").await;
        for _ in 0..6 {
            let request =
                v1::CreateTokenRequest { tenant: "acme".into(), scope, ..Default::default() };
            let response = cluster.admin.create_token(request).await.unwrap();
            tenant_ids.push(response.token_id);
            token = response.token;
        }
    }
    let ([old_ids, mut expected], mut listed) = (ids, Vec::new());
    let session = cluster.nodes[0].open_session(&token).unwrap();
    let mut request =
        v1::ListTokensRequest { tenant: Some("acme".into()), limit: Some(1), ..Default::default() };
    loop {
        let page = session.list_tokens(request.clone()).await.unwrap();
        listed.extend(page.tokens.into_iter().map(|summary| summary.token_id));
        let Some(cursor) = page.next_cursor else { break };
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(&cursor).unwrap();
        assert!(old_ids.iter().all(|id| !String::from_utf8_lossy(&bytes).contains(id)));
        request.cursor = cursor;
    }
    expected.sort();
    assert_eq!(listed, expected);
}
