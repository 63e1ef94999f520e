//! The tokens that the binaries of releases 0.1 to 0.3 have issued, and the secrets of their stores.

use std::path::Path;

use itertools::Itertools;
use logkv_compute::Node;
use logkv_log::format::StoreDescriptor;
use logkv_protocol::{ErrorCode, v1};
use logkv_storage::envelope::{PREAMBLE_BYTES, Stored};

use crate::WALL_OFFSET_S;
use crate::cluster::Cluster;
use crate::fixture::{Fixture, Objects, read_objects};
use crate::generator::create_token;

const STORE_NAMES: [&str; 4] = ["0.1", "0.2", "0.3", "0.3-backup"];

/// Returns the store, its token without `LOGKV_TOKEN_SECRETS` and, from release 0.2 on, its token with it.
async fn open_fixture(name: &str) -> (Cluster, Vec<String>) {
    let directory =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/listed-tokens").join(name);
    let objects = read_objects(&format!("listed-tokens/{name}"), "bucket");
    let file_names = ["bucket-secret.token", "operator-secret.token"];
    let read_token = |name| std::fs::read_to_string(directory.join(name)).unwrap().trim().into();
    let tokens = file_names.into_iter().take(if name == "0.1" { 1 } else { 2 }).map(read_token);
    (Cluster::create(&objects, WALL_OFFSET_S).await, tokens.collect())
}

pub async fn assert_token_needs_replacement(node: &Node, token: &str) {
    let error = node.authenticate_token(token).await.err().expect("the token is accepted");
    assert_eq!(error.get_code(), ErrorCode::Unauthenticated, "{error}");
    assert!(error.message.contains("create a new one"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn token_of_releases_0_1_to_0_3_is_refused_with_the_remedy() {
    for name in STORE_NAMES {
        let (cluster, tokens) = open_fixture(name).await;
        let _sequencer = cluster.start_sequencer("sequencer");
        let (node, admin) = cluster.start_ready_node().await;
        for token in &tokens {
            assert_token_needs_replacement(&node, token).await;
        }
        node.authenticate_token(&create_token(&admin).await).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn listing_shows_the_tokens_of_earlier_releases_as_revoked() {
    let cluster = Cluster::create(&Fixture::read_files(3).objects, WALL_OFFSET_S).await;
    let _sequencer = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    create_token(&admin).await;
    let tokens = admin.list_tokens(v1::ListTokensRequest::default()).await.unwrap().tokens;
    let states = tokens.iter().map(|token| token.is_revoked).sorted().collect_vec();
    assert_eq!(states, [false, true, true]);
}

/// Returns the body of the object `store` in format 4.
fn create_descriptor_body(objects: &Objects, keys: &[u8]) -> Vec<u8> {
    let store_id = StoreDescriptor::decode("store", &objects["store"]).unwrap().store_id;
    [&[0x92, 0xc4, 16][..], &store_id.to_be_bytes(), keys].concat()
}

#[tokio::test(start_paused = true)]
async fn backup_has_no_secret_of_an_earlier_release() {
    const NIL: u8 = 0xc0;
    for name in STORE_NAMES {
        let (cluster, _) = open_fixture(name).await;
        let expected = create_descriptor_body(&cluster.read_objects().await, &[NIL]);
        let copy = cluster.create_backup().await.read_objects().await;
        assert_eq!(copy["store"][PREAMBLE_BYTES..], expected, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn backup_by_release_0_5_with_the_keys_of_earlier_tokens_opens() {
    let objects = read_objects("release-0.5-backup-of-0.3", "bucket");
    assert!(objects["store"].len() > PREAMBLE_BYTES + create_descriptor_body(&objects, &[0]).len());
    let cluster = Cluster::create(&objects, 2 * WALL_OFFSET_S).await;
    let _sequencer = cluster.start_sequencer("sequencer");
    let (node, _) = cluster.start_ready_node().await;
    for token in open_fixture("0.3").await.1 {
        assert_token_needs_replacement(&node, &token).await;
    }
    assert_eq!(cluster.list_problems().await, [""; 0]);
}
