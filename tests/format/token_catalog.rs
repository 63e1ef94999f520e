//! The creation, the listing and the revocation of tokens, beside failures and other calls.

use std::time::Duration;

use futures::future::join_all;
use logkv_compute::{Node, Session};
use logkv_protocol::{ErrorCode, RequestId, Result, Timestamp, v1};
use logkv_runtime::testing::TestHost;
use tokio::time::sleep;

use crate::WALL_OFFSET_S;
use crate::cluster::{ADMIN_TOKEN, Cluster, read_settings_version};
use crate::fixture::{Fixture, Objects};
use crate::generator::TENANTS;

async fn start_cluster(upload_delay_ms: u64) -> (Cluster, TestHost, Node, Session) {
    let mut cluster = Cluster::create(&Objects::new(), WALL_OFFSET_S).await;
    cluster.segment_upload_delay = Duration::from_millis(upload_delay_ms);
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (node, admin) = cluster.start_ready_node().await;
    (cluster, sequencer, node, admin)
}

fn create_request(tenant: &str) -> v1::CreateTokenRequest {
    v1::CreateTokenRequest {
        tenant: tenant.into(),
        scope: v1::Scope::Read.into(),
        ..<_>::default()
    }
}

async fn open_session(node: &Node, admin: &Session, tenant: &str) -> Session {
    let token = admin.create_token(create_request(tenant)).await.unwrap().token;
    node.authenticate_token(&token).await.unwrap()
}

async fn list_tokens(session: &Session, tenant: &str) -> Result<Vec<v1::TokenSummary>> {
    let request = v1::ListTokensRequest { tenant: Some(tenant.into()), ..<_>::default() };
    Ok(session.list_tokens(request).await?.tokens)
}

#[tokio::test(start_paused = true)]
async fn creation_that_was_sent_to_a_failed_sequencer_has_an_unknown_outcome() {
    let (_cluster, sequencer, _node, admin) = start_cluster(200).await;
    let (outcome, ()) = tokio::join!(admin.create_token(create_request("acme")), async {
        sleep(Duration::from_millis(100)).await;
        sequencer.kill_process();
    });
    assert_eq!(outcome.unwrap_err().get_code(), ErrorCode::OutcomeUnknown);
}

#[tokio::test(start_paused = true)]
async fn next_tenant_lists_no_token_whose_creation_overlapped_the_deletion() {
    let (_cluster, _sequencer, node, admin) = start_cluster(200).await;
    let creations = join_all((0..20).map(async |index| {
        sleep(Duration::from_millis(20 * index)).await;
        admin.create_token(create_request("acme")).await.unwrap()
    }));
    let request = v1::DeleteTenantRequest {
        tenant: "acme".into(),
        destroy_history: true,
        settings_version: read_settings_version(&admin).await,
        ..<_>::default()
    };
    tokio::join!(creations, admin.delete_tenant(request)).1.unwrap();
    let tokens = list_tokens(&open_session(&node, &admin, "acme").await, "acme").await.unwrap();
    assert!(!tokens.is_empty() && tokens.iter().all(|token| !token.is_revoked), "{tokens:?}");
    assert!(list_tokens(&admin, "acme").await.unwrap().iter().any(|token| token.is_revoked));
}

#[tokio::test(start_paused = true)]
async fn node_without_an_admin_token_refuses_an_operator() {
    let (cluster, _sequencer, node, admin) = start_cluster(0).await;
    let (scope, label) = (v1::Scope::Admin.into(), "on-call".into());
    let request = v1::CreateTokenRequest { scope, label, ..<_>::default() };
    let operator_token = admin.create_token(request).await.unwrap().token;
    let tenant_token = admin.create_token(create_request("acme")).await.unwrap().token;
    node.authenticate_token(&operator_token).await.unwrap();
    drop((node, admin));
    let node = cluster.start_configured_node(|config| config.admin_token = None).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    node.authenticate_token(&tenant_token).await.unwrap();
    for token in [ADMIN_TOKEN, &operator_token] {
        let error = node.authenticate_token(token).await.err().unwrap();
        assert_eq!(error.get_code(), ErrorCode::Unauthenticated, "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn listings_pass_the_read_limit_of_their_tenant() {
    let (_cluster, _sequencer, node, admin) = start_cluster(0).await;
    let limits = Some(v1::TenantLimits { reads_per_s: Some(10), ..<_>::default() });
    let request = v1::SetTenantLimitsRequest {
        tenant: "heavy".into(),
        limits,
        settings_version: read_settings_version(&admin).await,
        ..<_>::default()
    };
    admin.set_tenant_limits(request).await.unwrap();
    for (tenant, expected_count) in [("heavy", 10), ("light", 100)] {
        let session = open_session(&node, &admin, tenant).await;
        let outcomes = join_all((0..100).map(|_| list_tokens(&session, tenant))).await;
        assert_eq!(outcomes.iter().flatten().count(), expected_count, "{tenant}");
    }
}

#[tokio::test(start_paused = true)]
async fn expired_token_is_listed_as_revoked_until_it_leaves_the_listing() {
    let (_cluster, _sequencer, _node, admin) = start_cluster(0).await;
    let revoke_new_token = async |tenant, ttl_ms| {
        let request = v1::CreateTokenRequest { ttl_ms, ..create_request(tenant) };
        let token = admin.create_token(request).await.unwrap().token;
        admin.revoke_token(v1::RevokeTokenRequest { token }).await.unwrap();
    };
    revoke_new_token("acme", Some(2000)).await;
    let mut listed_count = 0;
    while let [token] = &list_tokens(&admin, "acme").await.unwrap()[..] {
        assert!(token.is_revoked, "after {listed_count} listings");
        sleep(Duration::from_millis(500)).await;
        revoke_new_token("other", None).await;
        listed_count += 1;
    }
    assert!(listed_count > 100, "{listed_count}");
}

#[tokio::test(start_paused = true)]
async fn request_id_creates_one_token_whatever_the_age_and_the_body_of_its_repeat() {
    let (_cluster, _sequencer, _node, admin) = start_cluster(0).await;
    admin.create_token(create_request("clock")).await.unwrap();
    let time = Timestamp(list_tokens(&admin, "clock").await.unwrap()[0].creation_time_us);
    let [short_request, long_request] =
        [(1, Some(1000)), (2, None)].map(|(random_bits, ttl_ms)| {
            let request_id = RequestId::new(time, random_bits).to_bytes();
            v1::CreateTokenRequest { request_id, ttl_ms, ..create_request("acme") }
        });
    admin.create_token(short_request.clone()).await.unwrap();
    let long_token = admin.create_token(long_request.clone()).await.unwrap();
    let other_request = v1::CreateTokenRequest { label: "other".into(), ..long_request.clone() };
    let error = admin.create_token(other_request).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::InvalidArgument, "{error}");

    while list_tokens(&admin, "acme").await.unwrap().len() > 1 {
        sleep(Duration::from_secs(10)).await;
    }
    sleep(Duration::from_secs(10)).await;
    let error = admin.create_token(short_request).await.unwrap_err();
    assert_eq!(error.get_code(), ErrorCode::RequestIdExpired, "{error}");
    assert_eq!(admin.create_token(long_request).await.unwrap(), long_token);
    assert_eq!(list_tokens(&admin, "acme").await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn admin_history_is_readable_after_the_loss_of_the_catalog() {
    let (cluster, _sequencer, _node, admin) = start_cluster(0).await;
    let request = v1::SetRetentionRequest {
        retention_ms: 86_400_000,
        settings_version: read_settings_version(&admin).await,
        ..<_>::default()
    };
    admin.set_retention(request).await.unwrap();
    crate::generator::create_token(&admin).await;
    sleep(Duration::from_secs(300)).await;
    let objects = cluster.read_objects().await;
    let mut outcomes = Vec::new();
    for lost_name in
        objects.keys().filter(|name| name.starts_with("index/") && !name.ends_with(".manifest"))
    {
        let damaged = Cluster::create(&objects, 2 * WALL_OFFSET_S).await;
        damaged.delete_objects(lost_name).await;
        let _damaged_sequencer = damaged.start_sequencer("sequencer");
        let (_damaged_node, admin) = damaged.start_ready_node().await;
        if let Err(error) = admin.list_tokens(<_>::default()).await {
            let page = admin.list_admin_events(<_>::default()).await;
            outcomes.push((error.get_code(), page.map(|page| page.events.len()).ok()));
        }
    }
    // An object that only the catalog needs.
    assert!(outcomes.contains(&(ErrorCode::DataCorrupt, Some(2))), "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn texts_of_a_deleted_tenants_token_leave_the_bucket_after_its_listing() {
    const RETENTION_S: u64 = 1000;
    const TEXTS: [&str; 2] = ["Qz7Lw2Xv9Kp4Jm8Rt", "Hb3Nf6Yc1Gd5Vs0Ue"];
    let (cluster, _sequencer, node, admin) = start_cluster(0).await;
    let request = v1::SetRetentionRequest {
        retention_ms: RETENTION_S * 1000,
        settings_version: read_settings_version(&admin).await,
        ..<_>::default()
    };
    admin.set_retention(request).await.unwrap();
    let creation = v1::CreateTokenRequest {
        request_id: RequestId::new(node.get_time(), 1).to_bytes(),
        label: TEXTS[0].into(),
        prefix: Some(TEXTS[1].into()),
        ttl_ms: Some(100_000),
        ..create_request("acme")
    };
    let token = admin.create_token(creation.clone()).await.unwrap();
    let request = v1::DeleteTenantRequest {
        tenant: "acme".into(),
        destroy_history: true,
        settings_version: read_settings_version(&admin).await,
        ..<_>::default()
    };
    admin.delete_tenant(request).await.unwrap();
    let next_tenant = open_session(&node, &admin, "acme").await;
    let expected_tokens = list_tokens(&admin, "acme").await.unwrap();
    let expected_events = admin.list_admin_events(<_>::default()).await.unwrap().events;
    let count_stored_texts = async || {
        let objects = cluster.read_objects().await;
        let is_stored = |text: &&str| {
            objects.values().any(|bytes| String::from_utf8_lossy(bytes).contains(*text))
        };
        TEXTS.into_iter().filter(is_stored).count()
    };

    sleep(Duration::from_secs(100 + RETENTION_S - 5)).await;
    assert_eq!(list_tokens(&admin, "acme").await.unwrap(), expected_tokens);
    assert_eq!(admin.list_admin_events(<_>::default()).await.unwrap().events, expected_events);
    assert_eq!(admin.create_token(creation).await.unwrap(), token);
    assert_eq!(list_tokens(&next_tenant, "acme").await.unwrap().len(), 1);
    assert_eq!(count_stored_texts().await, 2);

    sleep(Duration::from_secs(5 + RETENTION_S * 11 / 100)).await;
    assert_eq!(list_tokens(&admin, "acme").await.unwrap().len(), 1);
    assert_eq!(count_stored_texts().await, 0);
}

#[tokio::test(start_paused = true)]
async fn texts_in_events_of_release_0_4_leave_the_bucket_after_the_tenants_deletion() {
    const RETENTION_S: u64 = 1000;
    /// As in the events of the fixture's tokens, and not in the catalog.
    const STORED_LABEL: &str = r#""label":"""#;
    let cluster = Cluster::create(&Fixture::read_files(4).objects, WALL_OFFSET_S).await;
    let _sequencer = cluster.start_sequencer("sequencer");
    let (node, admin) = cluster.start_ready_node().await;
    let has_stored_label = async || {
        let objects = cluster.read_objects().await;
        objects.values().any(|bytes| String::from_utf8_lossy(bytes).contains(STORED_LABEL))
    };
    let (retention_ms, destroy_history) = (RETENTION_S * 1000, true);
    let request_id = RequestId::new(node.get_time(), 1).to_bytes();
    let request = v1::SetRetentionRequest {
        retention_ms,
        destroy_history,
        request_id,
        settings_version: read_settings_version(&admin).await,
    };
    admin.set_retention(request).await.unwrap();
    for (tenant, expected) in [("other", true), (TENANTS[0], false)] {
        let request = v1::DeleteTenantRequest {
            tenant: tenant.into(),
            destroy_history,
            settings_version: read_settings_version(&admin).await,
            ..<_>::default()
        };
        admin.delete_tenant(request).await.unwrap();
        let expected_events = admin.list_admin_events(<_>::default()).await.unwrap().events;
        sleep(Duration::from_secs(RETENTION_S * 12 / 10)).await;
        assert_eq!(has_stored_label().await, expected, "after the deletion of {tenant}");
        assert_eq!(admin.list_admin_events(<_>::default()).await.unwrap().events, expected_events);
    }
}
