//! The tokens that the binaries of releases 0.1 to 0.3 have issued, with `scripts/generate-token-fixture`.

use std::path::Path;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use itertools::Itertools;
use logkv_compute::{Node, Session};
use logkv_log::ClusterSecrets;
use logkv_log::format::StoreDescriptor;
use logkv_protocol::{ErrorCode, v1};
use logkv_storage::envelope::{PREAMBLE_BYTES, Stored};

use crate::WALL_OFFSET_S;
use crate::cluster::{ADMIN_TOKEN, Cluster};
use crate::fixture::{Fixture, Objects, read_objects};
use crate::generator::create_token;

const STORE_NAMES: [&str; 4] = ["0.1", "0.2", "0.3", "0.3-backup"];

/// Returns the store, its token without `LOGKV_TOKEN_SECRETS` and, from release 0.2 on, its token with it.
async fn open_fixture(name: &str) -> (Cluster, Vec<String>) {
    open_fixture_in("listed-tokens", name).await
}

/// The stores in `earlier-tokens` lack their log, so their tokens are signed but were never issued there.
async fn open_fixture_in(collection: &str, name: &str) -> (Cluster, Vec<String>) {
    let directory =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(collection).join(name);
    let objects = read_objects(&format!("{collection}/{name}"), "bucket");
    let file_names = ["bucket-secret.token", "operator-secret.token"];
    let read_token = |name| std::fs::read_to_string(directory.join(name)).unwrap().trim().into();
    let tokens = file_names.into_iter().take(if name == "0.1" { 1 } else { 2 }).map(read_token);
    (Cluster::create(&objects, WALL_OFFSET_S).await, tokens.collect())
}

async fn revoke_token(admin: &Session, token: &str) {
    admin.revoke_token(v1::RevokeTokenRequest { token: token.into() }).await.unwrap();
}

async fn is_accepted(node: &Node, token: &str) -> bool {
    let code = node.authenticate_token(token).await.err().map(|error| error.get_code());
    assert!(matches!(code, None | Some(ErrorCode::Unauthenticated)), "{code:?}");
    code.is_none()
}

#[tokio::test(start_paused = true)]
async fn tokens_of_earlier_releases_work_until_one_revocation_ends_them() {
    for name in STORE_NAMES {
        let (cluster, tokens) = open_fixture(name).await;
        let _sequencer = cluster.start_sequencer("sequencer");
        let (node, admin) = cluster.start_ready_node().await;
        for token in &tokens {
            assert!(is_accepted(&node, token).await, "{name}: {token}");
            let payload = token.split('.').nth(1).unwrap();
            let claims = [BASE64_URL_SAFE_NO_PAD.decode(payload).unwrap(), b" ".into()].concat();
            let changed_token = token.replace(payload, &BASE64_URL_SAFE_NO_PAD.encode(claims));
            assert!(!is_accepted(&node, &changed_token).await, "{name}: {changed_token}");
        }
        let new_token = create_token(&admin).await;
        revoke_token(&admin, "earlier-releases").await;

        let copy = Cluster::create(&cluster.read_objects().await, 2 * WALL_OFFSET_S).await;
        let _copy_sequencer = copy.start_sequencer("sequencer");
        for node in [node, copy.start_ready_node().await.0] {
            for token in &tokens {
                assert!(!is_accepted(&node, token).await, "{name}: {token}");
            }
            assert!(is_accepted(&node, &new_token).await, "{name}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unlisted_token_is_refused_unless_the_catalog_is_known_to_be_incomplete() {
    for (name, is_valid) in STORE_NAMES.into_iter().zip([true, false, false, true]) {
        let (cluster, tokens) = open_fixture_in("earlier-tokens", name).await;
        let _sequencer = cluster.start_sequencer("sequencer");
        let (node, _) = cluster.start_ready_node().await;
        let copy = cluster.create_backup_with_secrets(Some(ClusterSecrets::from_seed(1))).await;
        let _copy_sequencer = copy.start_sequencer("sequencer");
        let (copy_node, _) = copy.start_ready_node().await;
        for (node, token) in [&node, &copy_node].into_iter().cartesian_product(&tokens) {
            assert_eq!(is_accepted(node, token).await, is_valid, "{name}: {token}");
            assert_eq!(node.open_session(token).is_ok(), is_valid, "{name}: {token}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn listed_token_needs_no_sequencer_and_an_unlisted_one_is_unavailable_without_one() {
    for (collection, expected) in
        [("listed-tokens", None), ("earlier-tokens", Some(ErrorCode::Unavailable))]
    {
        for name in ["0.2", "0.3"] {
            let (cluster, tokens) = open_fixture_in(collection, name).await;
            let (sequencer, _) = cluster.start_sequencer("sequencer");
            let (node, _) = cluster.start_ready_node().await;
            sequencer.kill_process();
            let new_node = cluster.start_node().await.unwrap();
            // Without a sequencer, a node loads the revocations only once a token needs them.
            assert!(new_node.authenticate_token(&tokens[0]).await.is_err());
            tokio::time::sleep(Duration::from_secs(60)).await;
            for node in [node, new_node] {
                let error = node.authenticate_token(&tokens[0]).await.err();
                assert_eq!(error.as_ref().map(|each| each.get_code()), expected, "{error:?}");
                // It reads nothing, so it succeeds only for a token that the node remembers.
                assert_eq!(node.open_session(&tokens[0]).is_ok(), expected.is_none(), "{name}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn tokens_without_a_secret_of_the_operator_can_be_revoked_alone() {
    for name in &STORE_NAMES[1..] {
        let (cluster, tokens) = open_fixture(name).await;
        let _sequencer = cluster.start_sequencer("sequencer");
        let (node, admin) = cluster.start_ready_node().await;
        revoke_token(&admin, "0000000000000000").await;
        assert!(!is_accepted(&node, &tokens[0]).await, "{name}");
        assert!(is_accepted(&node, &tokens[1]).await, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn listing_shows_the_tokens_of_earlier_releases_as_revoked() {
    let cluster = Cluster::create(&Fixture::read_files(3).objects, WALL_OFFSET_S).await;
    let _sequencer = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let count_valid_tokens = async || {
        let tokens = admin.list_tokens(v1::ListTokensRequest::default()).await.unwrap().tokens;
        tokens.iter().filter(|token| !token.is_revoked).count()
    };
    assert!(count_valid_tokens().await > 0);
    create_token(&admin).await;
    revoke_token(&admin, "earlier-releases").await;
    assert_eq!(count_valid_tokens().await, 1);
}

#[tokio::test(start_paused = true)]
async fn new_store_has_no_key_in_its_bucket() {
    let cluster = Cluster::create(&Objects::new(), WALL_OFFSET_S).await;
    let _sequencer = cluster.start_sequencer("sequencer");
    cluster.start_ready_node().await;
    let descriptor = StoreDescriptor::decode("store", &cluster.read_objects().await["store"]);
    assert!(descriptor.unwrap().earlier_token_keys.is_none());
}

/// Returns the two integers of the secret in the object `store` of formats 1 to 3, as format 4 encodes them.
fn read_secret(objects: &Objects) -> [[u8; 16]; 2] {
    let mut bytes = objects["store"][PREAMBLE_BYTES..].iter();
    let [_store_id, secret @ ..] = [(); 3].map(|()| {
        let digits: Vec<_> = bytes.by_ref().take_while_inclusive(|byte| **byte > 127).collect();
        digits.iter().rfold(0u128, |value, digit| value << 7 | u128::from(**digit & 127))
    });
    secret.map(u128::to_be_bytes)
}

#[tokio::test(start_paused = true)]
async fn backup_lacks_the_secret_and_verifies_the_tokens_of_earlier_releases() {
    for (name, secret_seed) in STORE_NAMES.into_iter().cartesian_product([None, Some(1), Some(2)]) {
        let (cluster, tokens) = open_fixture(name).await;
        let _sequencer = cluster.start_sequencer("sequencer");
        cluster.start_ready_node().await;
        let original = cluster.read_objects().await;
        let copy =
            cluster.create_backup_with_secrets(secret_seed.map(ClusterSecrets::from_seed)).await;
        let has_secret = |bytes: &[u8]| {
            bytes.windows(16).any(|window| read_secret(&original).iter().any(|half| half == window))
        };
        let reencode = |objects: &Objects| {
            StoreDescriptor::decode("store", &objects["store"]).unwrap().encode()
        };
        assert!(has_secret(&reencode(&original)));
        assert!(!has_secret(&reencode(&copy.read_objects().await)), "{name}");
        // A restore is a copy of the copy.
        let restored = copy.create_backup_with_secrets(Some(ClusterSecrets::from_seed(3))).await;
        let _restored_sequencer = restored.start_sequencer("sequencer");
        let (node, _) = restored.start_ready_node().await;
        let is_valid = secret_seed == Some(1) || name.starts_with("0.3");
        for token in &tokens {
            assert_eq!(is_accepted(&node, token).await, is_valid, "{name}, {secret_seed:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn upgrade_revives_no_token_that_the_token_secrets_had_ended() {
    for name in &STORE_NAMES[1..] {
        let (cluster, tokens) = open_fixture(name).await;
        let _sequencer = cluster.start_sequencer("sequencer");
        let node = cluster.start_configured_node(|config| {
            config.earlier_token_secrets = Some(config.cluster_secrets.get_secrets()[0].clone());
        });
        let node = node.await.unwrap();
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert!(!is_accepted(&node, &tokens[0]).await, "{name}");
        assert!(is_accepted(&node, &tokens[1]).await, "{name}");
        assert!(!accepts_forgeable_tokens(&node.open_session(ADMIN_TOKEN).unwrap()).await);
    }
}

async fn accepts_forgeable_tokens(admin: &Session) -> bool {
    admin.get_status(v1::GetStatusRequest {}).await.unwrap().accepts_forgeable_tokens
}

#[tokio::test(start_paused = true)]
async fn earlier_releases_are_revoked_once_no_issued_token_is_valid() {
    for version in [1, 2, 3] {
        let Fixture { objects, expected } = Fixture::read_files(version);
        let cluster = Cluster::create(&objects, WALL_OFFSET_S)
            .await
            .create_backup_with_secrets(Some(ClusterSecrets::from_seed(1)))
            .await;
        let (sequencer, _) = cluster.start_sequencer("sequencer");
        let (node, admin) = cluster.start_ready_node().await;
        let new_token = create_token(&admin).await;
        tokio::time::sleep(Duration::from_secs(610)).await;
        assert!(is_accepted(&node, &expected.valid_token).await, "format {version}");
        assert!(accepts_forgeable_tokens(&admin).await, "format {version}");
        // No catalog shows when the tokens of a store in format 1 have ended.
        revoke_token(&admin, if version == 1 { "earlier-releases" } else { &expected.valid_token })
            .await;
        tokio::time::sleep(Duration::from_secs(610)).await;
        assert!(!accepts_forgeable_tokens(&admin).await, "format {version}");
        assert!(is_accepted(&node, &new_token).await, "format {version}");
        sequencer.kill_process();
    }
}

#[tokio::test(start_paused = true)]
async fn store_of_release_0_1_refuses_claims_that_no_release_issued() {
    let (cluster, _) = open_fixture("0.1").await;
    let _sequencer = cluster.start_sequencer("sequencer");
    let (node, _) = cluster.start_ready_node().await;
    // Each signature is the HMAC with the key that derives from the fixture's `store`.
    let (id, time_s) = ("0123456789abcdef", 2_000_000_000_u64);
    for (fields, signature, is_valid) in [
        ((id, "acme", time_s, false), "0L4xiXAJJh81V8pe-KzfIYwncRFvtMQa-pTMivQkGkw", true),
        ((id, "acme", 1 << 33, false), "HgzoTSD88qShcqC86Jin9BVWOjnXxjZxqHoLJVadhNo", false),
        ((id, "acme", time_s, true), "zXUhe0hw5pQiPIOxdbDqwu8cjCbwUUquvb9Wlmv3meI", true),
        ((id, "*", time_s, false), "CrgAmQ8ILnwYSnu-lCgFFgOYdzR-3B8PiHDEn0Pe9LU", true),
        ((id, "*", time_s, true), "kAKXT45v5T6arR97kSIlmnSkqf3Hcn5WzPJOXXdn2-U", false),
        (("admin", "acme", time_s, true), "uymVnlIqgNOdqH0ra9ZovP6cJ1y5id6O3X4BbLG0kQY", false),
    ] {
        let (token_id, tenant, expiry_time_s, may_write) = fields;
        let claims = format!(
            r#"{{"jti":"{token_id}","sub":"{tenant}","exp":{expiry_time_s},"may_write":{may_write},"prefix":"","generation":0}}"#
        );
        let parts = [r#"{"alg":"HS256"}"#, &claims].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part));
        let token = format!("{}.{signature}", parts.join("."));
        assert_eq!(is_accepted(&node, &token).await, is_valid, "{claims}");
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_revoke_no_unlisted_token_in_a_backup_by_release_0_3() {
    let (cluster, tokens) = open_fixture_in("earlier-tokens", "0.3-backup").await;
    let _sequencer = cluster.start_sequencer("sequencer");
    let (node, _) = cluster.start_ready_node().await;
    tokio::time::sleep(Duration::from_secs(610)).await;
    assert!(is_accepted(&node, &tokens[0]).await);
}
