//! Where a token is valid, and how soon its revocation takes effect, on a simulated clock.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use logkv_compute::{Node, NodeConfig, Session};
use logkv_copy::back_up_store;
use logkv_index::IndexContext;
use logkv_log::ClusterSecrets;
use logkv_protocol::ErrorCode::{self, Unauthenticated, Unavailable};
use logkv_protocol::{RequestId, Txid, v1};
use logkv_runtime::testing::{TestHost, TestNetwork};
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_storage::testing::{Fault, TestBucket};
use logkv_storage::{
    Bucket, BucketClient, CacheConfig, CacheDirectory, MemoryBucket, ObjectCache, PROBE_PREFIX,
};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;

const ADMIN_TOKEN: &str = "admin-token-of-the-token-tests";
/// The bound that `docs/security.md` states.
const MAX_REVOCATION_DELAY_S: u64 = 20;

async fn read_settings_version(admin: &Session) -> Option<u64> {
    Some(admin.get_status(<_>::default()).await.unwrap().settings_version)
}

struct Store {
    network: Arc<TestNetwork>,
    objects: Arc<MemoryBucket>,
    directory: TempDir,
    sequencer: TestHost,
}

async fn sleep_s(duration_s: u64) {
    tokio::time::sleep(Duration::from_secs(duration_s)).await;
}

impl Store {
    /// Starts a sequencer on an empty bucket, or on a copy of the bucket of `original`.
    async fn start(original: Option<&Self>) -> Self {
        let network = original.map_or_else(|| TestNetwork::new(1), |store| store.network.clone());
        Self::start_on(network, original).await
    }

    async fn start_on(network: Arc<TestNetwork>, original: Option<&Self>) -> Self {
        let name = if original.is_some() { "sequencer-of-the-copy" } else { "sequencer" };
        let sequencer = network.create_host(name);
        let objects = Arc::new(MemoryBucket::new(sequencer.get_environment()));
        if let Some(Self { objects: source, .. }) = original {
            for object in source.list("", "", usize::MAX).await.unwrap() {
                let bytes = source.get(&object.name, None).await.unwrap();
                objects.create(&object.name, bytes).await.unwrap();
            }
        }
        let store = Self { network, objects, directory: TempDir::new().unwrap(), sequencer };
        store.start_sequencer(&store.sequencer, name).await;
        store
    }

    /// Starts a sequencer on the result of `logkv backup`.
    async fn start_backup(&self, name: &str) -> Self {
        let (network, sequencer) = (self.network.clone(), self.network.create_host(name));
        let objects = Arc::new(MemoryBucket::new(sequencer.get_environment()));
        let copy = Self { network, objects, directory: TempDir::new().unwrap(), sequencer };
        let cache = ObjectCache::open(copy.get_client(), copy.create_cache_config("backup"));
        let context = IndexContext::new(copy.get_client(), cache, Default::default());
        back_up_store(&self.get_client(), &context, &|_, _, _| {}).await.unwrap();
        copy.start_sequencer(&copy.sequencer, name).await;
        copy
    }

    fn get_client(&self) -> BucketClient {
        BucketClient::new(self.sequencer.get_environment(), self.objects.clone())
    }

    fn create_cache_config(&self, name: &str) -> CacheConfig {
        CacheConfig {
            directories: vec![CacheDirectory::new(self.directory.path().join(name), 16 << 20)],
            memory_capacity_bytes: 1 << 20,
            chunk_size_bytes: 4 << 10,
        }
    }

    async fn start_sequencer(&self, host: &TestHost, name: &str) -> Arc<TestBucket> {
        let (environment, config) = (host.get_environment(), SequencerConfig::new(name.into()));
        let listener = environment.get_network().listen(name).await.unwrap();
        let objects = Arc::new(TestBucket::new(environment.clone(), self.objects.clone(), false));
        let bucket = BucketClient::new(environment.clone(), objects.clone());
        environment.spawn(async {
            drop(
                run_sequencer(
                    bucket,
                    listener,
                    config,
                    ClusterSecrets::from_seed(1),
                    Default::default(),
                )
                .await,
            )
        });
        objects
    }

    async fn start_node(
        &self,
        name: &str,
        configure: impl FnOnce(&mut NodeConfig),
    ) -> (Node, Arc<TestBucket>) {
        self.start_node_on(&self.network.create_host(name), name, configure).await
    }

    async fn start_node_on(
        &self,
        host: &TestHost,
        name: &str,
        configure: impl FnOnce(&mut NodeConfig),
    ) -> (Node, Arc<TestBucket>) {
        let bucket = Arc::new(TestBucket::new(host.get_environment(), self.objects.clone(), true));
        (self.start_node_with_bucket(host, name, bucket.clone(), configure).await, bucket)
    }

    async fn start_node_with_failing_puts(&self, name: &str) -> Node {
        let host = self.network.create_host(name);
        let bucket = Arc::new(TestBucket::new(host.get_environment(), self.objects.clone(), true));
        bucket.enable_response_times();
        bucket.set_faults(|request| request.matches("PUT", "").then_some(Fault::Fail));
        let node = self.start_node_with_bucket(&host, name, bucket, |_| {}).await;
        sleep_s(20).await;
        node
    }

    async fn start_node_with_bucket(
        &self,
        host: &TestHost,
        name: &str,
        bucket: Arc<TestBucket>,
        configure: impl FnOnce(&mut NodeConfig),
    ) -> Node {
        let cache = self.create_cache_config(name);
        let mut config =
            NodeConfig::new(format!("http://{name}:1"), cache, ClusterSecrets::from_seed(1));
        config.admin_token = Some(ADMIN_TOKEN.into());
        configure(&mut config);
        let node = Node::start(BucketClient::new(host.get_environment(), bucket), config).await;
        sleep_s(10).await;
        node.unwrap()
    }
}

async fn create_token(node: &Node) -> String {
    let (tenant, scope) = ("acme".into(), v1::Scope::Read.into());
    let request = v1::CreateTokenRequest { tenant, scope, ..Default::default() };
    node.open_session(ADMIN_TOKEN).unwrap().create_token(request).await.unwrap().token
}

async fn revoke_token(node: &Node, token: &str) {
    let request = v1::RevokeTokenRequest { token: token.into() };
    node.open_session(ADMIN_TOKEN).unwrap().revoke_token(request).await.unwrap();
}

/// Reads at a txid, which needs no sequencer.
async fn read_key(session: &Session) -> Result<(), ErrorCode> {
    let as_of = Some(Txid::ZERO.into());
    let request = v1::GetRequest { tenant: "acme".into(), key: "key".into(), as_of };
    session.get(request).await.map(drop).map_err(|error| error.get_code())
}

async fn use_token(node: &Node, token: &str) -> Result<(), ErrorCode> {
    read_key(&node.authenticate_token(token).await.map_err(|error| error.get_code())?).await
}

#[tokio::test(start_paused = true)]
async fn revocation_reaches_a_node_that_is_cut_off_within_the_bound() {
    for (has_bucket, revoked_code, valid_outcome) in
        [(true, Unauthenticated, Ok(())), (false, Unavailable, Err(Unavailable))]
    {
        let store = Store::start(None).await;
        let (connected, _) = store.start_node("connected", |_| {}).await;
        let (cut_off, bucket) = store.start_node("cut-off", |_| {}).await;
        let (revoked, valid) = (create_token(&connected).await, create_token(&connected).await);
        let session = cut_off.open_session(&revoked).unwrap();
        let through = Some(Txid::ZERO.into());
        let request = v1::HistoryRequest { tenant: "acme".into(), through, ..Default::default() };
        let mut replay = session.history(request).await.unwrap();

        store.network.partition_hosts("cut-off", "sequencer");
        bucket.set_faults(move |_| (!has_bucket).then_some(Fault::Fail));
        revoke_token(&connected, &revoked).await;
        assert_eq!(read_key(&session).await, Ok(()), "the node is not cut off");
        for _ in 0..MAX_REVOCATION_DELAY_S {
            assert!(!has_bucket || cut_off.open_session(&valid).is_ok());
            sleep_s(1).await;
        }
        assert_eq!(read_key(&session).await, Err(revoked_code));
        assert_eq!(replay.next().await.unwrap().err().unwrap().get_code(), revoked_code);
        sleep_s(60).await;
        assert_eq!(use_token(&cut_off, &valid).await, valid_outcome);

        store.network.heal_partitions();
        bucket.set_faults(|_| None);
        for _ in 0..100 {
            assert!(cut_off.open_session(&revoked).is_err());
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(use_token(&cut_off, &revoked).await, Err(Unauthenticated));
        assert!(cut_off.open_session(&valid).is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_never_reaches_a_sequencer_reads_the_revocations_from_the_bucket() {
    let store = Store::start(None).await;
    let (connected, _) = store.start_node("connected", |_| {}).await;
    let (revoked, valid) = (create_token(&connected).await, create_token(&connected).await);
    revoke_token(&connected, &revoked).await;
    store.network.partition_hosts("cut-off", "sequencer");
    let (cut_off, _) = store.start_node("cut-off", |_| {}).await;
    assert_eq!(use_token(&cut_off, &revoked).await, Err(Unavailable));
    sleep_s(5).await;
    assert_eq!(use_token(&cut_off, &revoked).await, Err(Unauthenticated));
    assert_eq!(use_token(&cut_off, &valid).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn copy_with_the_same_secret_accepts_only_the_tokens_of_the_epochs_that_it_has() {
    let original_store = Store::start(None).await;
    let (original, _) = original_store.start_node("original", |_| {}).await;
    let original_token = create_token(&original).await;
    let copied_store = Store::start(Some(&original_store)).await;
    let (copy, _) = copied_store.start_node("copy", |_| {}).await;
    let copy_token = create_token(&copy).await;
    assert_eq!(use_token(&copy, &copy_token).await, Ok(()));
    assert_eq!(use_token(&original, &copy_token).await, Err(Unauthenticated));
    assert_eq!(use_token(&copy, &original_token).await, Ok(()));
    revoke_token(&copy, &original_token).await;
    assert_eq!(use_token(&copy, &original_token).await, Err(Unauthenticated));
    assert_eq!(use_token(&original, &original_token).await, Ok(()));

    let (_, successor_node, _) = start_node_after_takeover(&original_store).await;
    assert_eq!(use_token(&copy, &create_token(&successor_node).await).await, Err(Unauthenticated));
}

#[tokio::test(start_paused = true)]
async fn rewriting_one_object_invalidates_no_token() {
    for name in ["store", "epochs/0000000001"] {
        let store = Store::start(None).await;
        let (earlier, _) = store.start_node("earlier", |_| {}).await;
        let token = create_token(&earlier).await;
        store.sequencer.kill_process();
        let bytes = store.objects.get(name, None).await.unwrap();
        store.objects.delete(&[name.into()]).await.unwrap();
        store.objects.create(name, bytes).await.unwrap();
        store.start_sequencer(&store.network.create_host("successor"), "successor").await;
        let (later, _) = store.start_node("later", |_| {}).await;
        drop(later.open_session(&token));
        sleep_s(5).await;
        assert_eq!(use_token(&later, &token).await, Ok(()), "{name}");
        assert_eq!(use_token(&earlier, &create_token(&later).await).await, Ok(()), "{name}");
    }
}

/// The node would otherwise serve the deleted tenant's keys to the name's next holder.
#[tokio::test(start_paused = true)]
async fn node_that_has_missed_a_deletion_refuses_a_later_token() {
    let store = Store::start(None).await;
    let (connected, _) = store.start_node("connected", |_| {}).await;
    let (cut_off, _) = store.start_node("cut-off", |_| {}).await;
    store.network.partition_hosts("cut-off", "sequencer");
    let admin = connected.open_session(ADMIN_TOKEN).unwrap();
    let request = v1::DeleteTenantRequest {
        tenant: "acme".into(),
        destroy_history: true,
        settings_version: read_settings_version(&admin).await,
        ..Default::default()
    };
    admin.delete_tenant(request).await.unwrap();
    let token = create_token(&connected).await;
    assert_eq!(use_token(&cut_off, &token).await, Err(Unavailable));
    store.network.heal_partitions();
    sleep_s(10).await;
    assert_eq!(cut_off.open_session(&token).err(), None);
}

#[tokio::test(start_paused = true)]
async fn revocation_on_a_copy_ends_a_token_of_a_generation_that_the_copy_has_missed() {
    for is_deletion in [false, true] {
        let end_generation = async |node: &Node| {
            let (admin, tenant) = (node.open_session(ADMIN_TOKEN).unwrap(), "acme".into());
            if is_deletion {
                let request = v1::DeleteTenantRequest {
                    tenant,
                    destroy_history: true,
                    settings_version: read_settings_version(&admin).await,
                    ..Default::default()
                };
                admin.delete_tenant(request).await.unwrap();
            } else {
                let request = v1::RevokeTenantTokensRequest {
                    tenant,
                    settings_version: read_settings_version(&admin).await,
                    ..Default::default()
                };
                admin.revoke_tenant_tokens(request).await.unwrap();
            }
        };
        let original_store = Store::start(None).await;
        let (original, _) = original_store.start_node("original", |_| {}).await;
        let copied_store = original_store.start_backup("copy").await;
        end_generation(&original).await;
        let token = create_token(&original).await;
        let (copy, _) = copied_store.start_node("replacement", |_| {}).await;
        assert_eq!(use_token(&copy, &token).await, Err(Unavailable));
        end_generation(&copy).await;
        assert_eq!(use_token(&copy, &token).await, Err(Unauthenticated));
    }
}

/// The readings that confirm the revocations also advance the replica, but reach no watch.
#[tokio::test(start_paused = true)]
async fn watch_ends_on_a_node_that_follows_the_log_only_in_the_bucket() {
    let store = Store::start(None).await;
    // A flush would reset the replica, which also ends its watches.
    let configure =
        |config: &mut NodeConfig| config.index.flush_interval = Duration::from_secs(600);
    let (connected, _) = store.start_node("connected", configure).await;
    let (cut_off, _) = store.start_node("cut-off", configure).await;
    let request = v1::WatchRequest { tenant: "acme".into(), ..Default::default() };
    let mut watch = cut_off.open_session(ADMIN_TOKEN).unwrap().watch(request).await.unwrap();
    store.network.partition_hosts("cut-off", "sequencer");
    let write_keys = async {
        for _ in 0..15 {
            let (tenant, mutations) = ("acme".into(), vec![v1::Mutation::put("key", "")]);
            let request = v1::TransactRequest { tenant, mutations, ..Default::default() };
            connected.open_session(ADMIN_TOKEN).unwrap().transact(request).await.unwrap();
            cut_off.is_ready();
            sleep_s(1).await;
        }
    };
    tokio::select! {
        () = write_keys => panic!("the watch is still open"),
        () = async { while watch.next().await.unwrap().is_ok() {} } => {}
    }
}

#[tokio::test(start_paused = true)]
async fn open_replay_of_the_admin_ends_on_an_isolated_node() {
    let store = Store::start(None).await;
    let (node, bucket) = store.start_node("cut-off", |_| {}).await;
    let request = v1::HistoryRequest { tenant: "acme".into(), ..Default::default() };
    let mut replay = node.open_session(ADMIN_TOKEN).unwrap().history(request).await.unwrap();
    store.network.partition_hosts("cut-off", "sequencer");
    bucket.set_faults(|_| Some(Fault::Fail));
    sleep_s(MAX_REVOCATION_DELAY_S).await;
    assert_eq!(replay.next().await.unwrap().err().map(|error| error.get_code()), Some(Unavailable));
}

#[tokio::test(start_paused = true)]
async fn token_of_a_clone_is_refused_by_its_original() {
    let original = Store::start(None).await;
    let (node, _) = original.start_node("node", |_| {}).await;
    let old_token = create_token(&node).await;
    let (network, objects) = (original.network.clone(), original.objects.clone_objects().into());
    let sequencer = network.create_host("sequencer-of-the-clone");
    let clone = Store { network, objects, directory: TempDir::new().unwrap(), sequencer };
    // Without the original's sequencer, the test depends on no handshake.
    original.sequencer.kill_process();
    clone.start_sequencer(&clone.sequencer, "sequencer-of-the-clone").await;
    let (clone_node, _) = clone.start_node("clone", |_| {}).await;
    let clone_token = create_token(&clone_node).await;
    assert_eq!(use_token(&clone_node, &clone_token).await, Ok(()));
    // The original has no claim for the clone's epoch at first, and then another one.
    assert_eq!(use_token(&node, &clone_token).await, Err(Unauthenticated));
    let successor = original.network.create_host("successor");
    original.start_sequencer(&successor, "successor").await;
    let (new_node, _) = original.start_node("new", |_| {}).await;
    assert_eq!(use_token(&new_node, &clone_token).await, Err(Unauthenticated));
    assert_eq!(use_token(&new_node, &old_token).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn node_that_starts_without_a_sequencer_becomes_ready() {
    let store = Store::start(None).await;
    let token = create_token(&store.start_node("first", |_| {}).await.0).await;
    store.sequencer.kill_process();
    let (node, _) = store.start_node("second", |_| {}).await;
    // The first probe starts a reading of the bucket.
    node.is_ready();
    sleep_s(5).await;
    assert!(node.is_ready());
    assert_eq!(use_token(&node, &token).await, Ok(()));
}

async fn assert_never_ready(node: &Node) {
    for sample_index in 0..400 {
        assert!(!node.is_ready(), "sample {sample_index}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_whose_puts_fail_joins_the_sequencer() {
    let store = Store::start(None).await;
    store.start_node("first", |_| {}).await;
    let node = store.start_node_with_failing_puts("second").await;
    assert_eq!(use_token(&node, &create_token(&node).await).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn node_becomes_ready_after_an_outage_of_puts_has_ended_the_epoch() {
    let store = Store::start(None).await;
    store.sequencer.kill_process();
    let bucket = store.start_sequencer(&store.network.create_host("holder"), "holder").await;
    let (running_node, _) = store.start_node("first", |_| {}).await;
    let token = create_token(&running_node).await;
    sleep_s(10).await;
    bucket.set_faults(|request| request.matches("PUT", "").then_some(Fault::Fail));
    let request = v1::CreateTokenRequest {
        tenant: "other".into(),
        scope: v1::Scope::Read.into(),
        ..Default::default()
    };
    running_node.open_session(ADMIN_TOKEN).unwrap().create_token(request).await.unwrap_err();
    sleep_s(20).await;
    let node = store.start_node_with_failing_puts("second").await;
    // The first probe starts a reading of the bucket.
    node.is_ready();
    sleep_s(5).await;
    assert!(node.is_ready());
    assert_eq!(use_token(&node, &token).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn node_becomes_ready_while_each_recovery_fails() {
    let store = Store::start(None).await;
    let token = create_token(&store.start_node("first", |_| {}).await.0).await;
    store.sequencer.kill_process();
    let bucket = store.start_sequencer(&store.network.create_host("successor"), "successor").await;
    bucket.set_faults(|request| request.matches("PUT", "log/").then_some(Fault::Fail));
    let (node, _) = store.start_node("second", |_| {}).await;
    sleep_s(30).await;
    // The first probe starts a reading of the bucket.
    node.is_ready();
    sleep_s(5).await;
    for _ in 0..200 {
        assert!(node.is_ready());
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(use_token(&node, &token).await, Ok(()));
}

/// Returns a stopped store, and a token whose revocation its log has lost.
async fn lose_revocation(is_index_the_proof: bool) -> (Store, String) {
    let store = Store::start(None).await;
    let host = store.network.create_host("first");
    let (node, _) = store.start_node_on(&host, "first", |_| {}).await;
    let token = create_token(&node).await;
    sleep_s(5).await;
    let mut earlier_objects = Vec::new();
    for object in store.objects.list("", "", usize::MAX).await.unwrap() {
        let bytes = store.objects.get(&object.name, None).await.unwrap();
        earlier_objects.push((object.name, bytes));
    }
    revoke_token(&node, &token).await;
    for _ in 0..20 {
        create_token(&node).await;
        sleep_s(30).await;
    }
    [&store.sequencer, &host].iter().for_each(|host| host.kill_process());
    sleep_s(1).await;
    let environment = store.network.create_host("operator").get_environment();
    let client = BucketClient::new(environment, store.objects.clone());
    let mut names = client.list_names("", "", |_| true).await.unwrap();
    // The other proof is the last segment, which records that the earlier ones were committed.
    let last_segment_name = names.iter().rfind(|name| name.starts_with("log/")).cloned();
    names.retain(|name| match is_index_the_proof {
        true => !name.starts_with("index/"),
        false => Some(name) != last_segment_name.as_ref(),
    });
    client.delete(&names).await.unwrap();
    for (name, bytes) in earlier_objects {
        client.create(&name, bytes).await.unwrap();
    }
    (store, token)
}

#[tokio::test(start_paused = true)]
async fn starting_node_accepts_no_token_if_the_bucket_proves_the_loss_of_its_revocation() {
    for is_index_the_proof in [true, false] {
        let (store, token) = lose_revocation(is_index_the_proof).await;
        let (node, _) = store.start_node("second", |_| {}).await;
        for _ in 0..10 {
            assert_eq!(use_token(&node, &token).await, Err(Unavailable), "{is_index_the_proof}");
            assert!(!node.is_ready());
            sleep_s(3).await;
        }
        assert!(node.get_log_damage().is_some_and(|cause| cause.contains("log/")));
    }
}

#[tokio::test(start_paused = true)]
async fn starting_node_serves_the_admin_while_the_search_for_lost_segments_fails_or_is_slow() {
    for fault in [Fault::Fail, Fault::Delay(Duration::from_secs(70))] {
        let store = Store::start(None).await;
        let token = create_token(&store.start_node("first", |_| {}).await.0).await;
        store.sequencer.kill_process();
        let (node, bucket) = store.start_node("second", |_| {}).await;
        bucket.set_faults(move |request| request.matches("LIST", "index/").then_some(fault));
        sleep_s(3).await;
        for _ in 0..60 {
            node.is_ready();
            sleep_s(5).await;
            assert_eq!(use_token(&node, ADMIN_TOKEN).await, Ok(()), "{fault:?}");
        }
        // A slow search has ended by now, and a failing one ends with the fault.
        if matches!(fault, Fault::Fail) {
            assert_eq!(use_token(&node, &token).await, Err(Unavailable));
            bucket.set_faults(|_| None);
            sleep_s(15).await;
        }
        assert!(node.is_ready(), "{fault:?}");
        assert_eq!(use_token(&node, &token).await, Ok(()), "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn sequencer_ends_the_wait_of_tokens_for_a_failing_search() {
    let store = Store::start(None).await;
    let token = create_token(&store.start_node("first", |_| {}).await.0).await;
    store.sequencer.kill_process();
    let (node, bucket) = store.start_node("second", |_| {}).await;
    bucket.set_faults(|request| request.matches("LIST", "index/").then_some(Fault::Fail));
    assert_never_ready(&node).await;
    store.start_sequencer(&store.network.create_host("successor"), "successor").await;
    sleep_s(5).await;
    assert_eq!(use_token(&node, &token).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn starting_node_accepts_no_token_before_a_slow_search_proves_a_loss() {
    let (store, token) = lose_revocation(true).await;
    let (node, bucket) = store.start_node("second", |_| {}).await;
    bucket.set_faults(|request| {
        (request.matches("LIST", "index/") || request.matches("LIST", "watermarks/"))
            .then_some(Fault::Delay(Duration::from_secs(70)))
    });
    for _ in 0..1000 {
        if node.get_log_damage().is_some() {
            break;
        }
        assert_eq!(use_token(&node, &token).await, Err(Unavailable));
        assert!(!node.is_ready());
        sleep_s(1).await;
    }
    assert!(node.get_log_damage().is_some_and(|cause| cause.contains("log/")));
    assert!(!node.is_ready());
    for token in [&token, ADMIN_TOKEN] {
        assert_eq!(use_token(&node, token).await, Err(Unavailable));
    }
}

#[tokio::test(start_paused = true)]
async fn node_becomes_ready_once_claims_fail_after_one_without_a_segment() {
    // Without any PUT, the node's handshake fails too.
    for prefix in ["epochs/", ""] {
        let store = Store::start(None).await;
        let token = create_token(&store.start_node("first", |_| {}).await.0).await;
        store.sequencer.kill_process();
        let host = store.network.create_host("successor");
        let bucket = store.start_sequencer(&host, "successor").await;
        bucket.set_faults(|request| request.matches("PUT", "log/").then_some(Fault::Fail));
        sleep_s(20).await;
        bucket.set_faults(move |request| {
            (request.matches("PUT", "log/") || request.matches("PUT", prefix))
                .then_some(Fault::Fail)
        });
        sleep_s(10).await;
        let node = store.start_node_with_failing_puts("second").await;
        // The first probe starts a reading of the bucket.
        node.is_ready();
        sleep_s(5).await;
        assert!(node.is_ready(), "{prefix:?}");
        assert_eq!(use_token(&node, &token).await, Ok(()), "{prefix:?}");
        bucket.set_faults(|_| None);
        sleep_s(30).await;
        create_token(&node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn starting_node_is_unready_while_a_sequencer_recovers_the_log() {
    let store = Store::start(None).await;
    store.start_node("first", |_| {}).await;
    store.sequencer.kill_process();
    let bucket = store.start_sequencer(&store.network.create_host("successor"), "successor").await;
    let delay = Fault::Delay(Duration::from_secs(3600));
    bucket.set_faults(move |request| request.matches("GET", "log/").then_some(delay));
    let (node, _) = store.start_node("second", |_| {}).await;
    assert_never_ready(&node).await;
}

#[tokio::test(start_paused = true)]
async fn relative_time_is_resolved_on_the_clock_of_a_successor_that_lags_its_predecessor() {
    let store = Store::start(None).await;
    let (node, _) = store.start_node("first", |_| {}).await;
    // The bucket has this host's clock too.
    store.sequencer.set_wall_offset(6);
    sleep_s(5).await;
    store.sequencer.kill_process();
    store.sequencer.set_wall_offset(0);
    sleep_s(10).await;
    let read_at_time = async |time: String| {
        let as_of = Some(v1::Point { kind: Some(v1::point::Kind::Time(time)) });
        let request = v1::GetRequest { tenant: "acme".into(), key: "key".into(), as_of };
        let outcome = node.open_session(ADMIN_TOKEN).unwrap().get(request).await;
        outcome.map(drop).map_err(|error| error.get_code())
    };
    let host = store.network.create_host("successor");
    let (relative_outcome, absolute_outcome, _) = tokio::join!(
        read_at_time("-1ms".into()),
        read_at_time(node.get_time().to_string()),
        store.start_sequencer(&host, "successor")
    );
    assert_eq!((relative_outcome, absolute_outcome), (Ok(()), Err(ErrorCode::InvalidArgument)));
}

#[tokio::test(start_paused = true)]
async fn node_with_another_secret_is_unready_and_names_the_cause() {
    let store = Store::start(None).await;
    let token = create_token(&store.start_node("first", |_| {}).await.0).await;
    let configure = |config: &mut NodeConfig| config.cluster_secrets = ClusterSecrets::from_seed(2);
    let (node, _) = store.start_node("second", configure).await;
    assert_never_ready(&node).await;
    assert!(node.get_environment().list_problems().concat().contains("LOGKV_CLUSTER_SECRETS"));
    assert_eq!(use_token(&node, &token).await, Err(Unauthenticated));
}

#[tokio::test(start_paused = true)]
async fn node_is_unready_while_its_handshake_can_neither_create_nor_delete_an_object() {
    let store = Store::start(None).await;
    store.start_node("first", |_| {}).await;
    sleep_s(10).await;
    let bucket = BucketClient::new(store.sequencer.get_environment(), store.objects.clone());
    let spare_names = bucket.list_names(PROBE_PREFIX, "", |name| name.contains("spare")).await;
    bucket.delete(&spare_names.unwrap()).await.unwrap();
    store.objects.limit_to_current_size();
    assert_never_ready(&store.start_node_with_failing_puts("second").await).await;
}

#[tokio::test(start_paused = true)]
async fn node_is_unready_while_a_sequencer_of_another_release_refuses_it() {
    let store = Store::start(None).await;
    let (running_node, _) = store.start_node("first", |_| {}).await;
    sleep_s(5).await;
    assert!(running_node.is_ready());
    store.sequencer.kill_process();
    sleep_s(1).await;
    let environment = store.network.create_host("sequencer").get_environment();
    let mut listener = environment.get_network().listen("sequencer").await.unwrap();
    // The lengths of a frame, then a nonce and a proof of zeros, and protocol version 2.
    let reply = [&34u64.to_le_bytes()[..], &[0; 33], &[2]].concat();
    environment.spawn(async move {
        while let Ok(mut connection) = listener.accept().await {
            drop(connection.write_all(&reply).await);
            drop(tokio::io::copy(&mut connection, &mut tokio::io::sink()).await);
        }
    });
    assert_never_ready(&store.start_node("second", |_| {}).await.0).await;
    assert_never_ready(&running_node).await;
}

/// Returns a token of the first epoch, and a node that started in the second.
async fn start_node_after_takeover(store: &Store) -> (String, Node, Arc<TestBucket>) {
    let token = create_token(&store.start_node("first", |_| {}).await.0).await;
    store.sequencer.kill_process();
    store.start_sequencer(&store.network.create_host("successor"), "successor").await;
    sleep_s(20).await;
    let (node, bucket) = store.start_node("second", |_| {}).await;
    (token, node, bucket)
}

#[tokio::test(start_paused = true)]
async fn concurrent_requests_share_the_read_of_a_claim() {
    let store = Store::start(None).await;
    let (token, node, bucket) = start_node_after_takeover(&store).await;
    let initial_count = bucket.count_requests("GET", "epochs/0000000001");
    for outcome in join_all((0..400).map(|_| node.authenticate_token(&token))).await {
        outcome.unwrap();
    }
    let read_count = bucket.count_requests("GET", "epochs/0000000001") - initial_count;
    // The bucket's client may hedge the read.
    assert!((1..=2).contains(&read_count), "{read_count} reads");
}

#[tokio::test(start_paused = true)]
async fn node_without_the_bucket_accepts_a_token_of_an_earlier_epoch() {
    for fault in [Fault::Fail, Fault::Delay(Duration::from_secs(600))] {
        let store = Store::start(None).await;
        let (token, node, bucket) = start_node_after_takeover(&store).await;
        bucket.set_faults(move |_| Some(fault));
        node.authenticate_token(&token).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn error_for_a_txid_that_a_backup_has_skipped_names_a_readable_floor() {
    let original = Store::start(None).await;
    original.start_node("node", |_| {}).await;
    let copy = original.start_backup("copy").await;
    let admin = copy.start_node("node-of-the-copy", |_| {}).await.0.open_session(ADMIN_TOKEN);
    let (admin, mutations) = (admin.unwrap(), vec![v1::Mutation::put("key", "value")]);
    let put = v1::TransactRequest { tenant: "acme".into(), mutations, ..Default::default() };
    let txid = admin.transact(put).await.unwrap().txid;
    let get_at = |txid| {
        let as_of = Some(Txid(txid).into());
        admin.get(v1::GetRequest { tenant: "acme".into(), key: "key".into(), as_of })
    };
    assert_eq!(get_at(txid - 2).await.unwrap_err().retention_floor_txid, Some(txid - 1));
    let (retention_ms, destroy_history) = (1000, true);
    let request = v1::SetRetentionRequest {
        retention_ms,
        destroy_history,
        settings_version: read_settings_version(&admin).await,
        ..Default::default()
    };
    admin.set_retention(request).await.unwrap();
    sleep_s(10).await;
    // The change of the retention has taken the next txid.
    assert_eq!(get_at(txid - 2).await.unwrap_err().retention_floor_txid, Some(txid + 1));
    let (tenant, through) = ("acme".into(), Some(Txid(txid - 2).into()));
    let replay = admin.history(v1::HistoryRequest { tenant, through, ..Default::default() }).await;
    assert_eq!(replay.err().unwrap().retention_floor_txid, Some(txid + 1));
}

#[tokio::test(start_paused = true)]
async fn node_that_starts_without_a_sequencer_expires_tokens_by_the_clock_of_the_bucket() {
    for wall_offset_s in [-600, 600] {
        let store = Store::start(None).await;
        let admin = store.start_node("first", |_| {}).await.0.open_session(ADMIN_TOKEN).unwrap();
        let (tenant, scope) = ("acme".into(), v1::Scope::Read.into());
        let request =
            v1::CreateTokenRequest { tenant, scope, ttl_ms: Some(60_000), ..Default::default() };
        let token = admin.create_token(request).await.unwrap().token;
        store.sequencer.kill_process();
        let host = store.network.create_host("second");
        host.set_wall_offset(wall_offset_s);
        let (node, _) = store.start_node_on(&host, "second", |_| {}).await;
        assert_eq!(use_token(&node, &token).await, Err(Unavailable), "{wall_offset_s}");
        sleep_s(5).await;
        assert_eq!(use_token(&node, &token).await, Ok(()), "{wall_offset_s}");
        sleep_s(50).await;
        assert_eq!(use_token(&node, &token).await, Err(Unauthenticated), "{wall_offset_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_whose_clock_probe_fails_accepts_no_token_until_a_repeat_succeeds() {
    let store = Store::start(None).await;
    let (first, _) = store.start_node("first", |_| {}).await;
    let (tenant, scope) = ("acme".into(), v1::Scope::Read.into());
    let request =
        v1::CreateTokenRequest { tenant, scope, ttl_ms: Some(5000), ..Default::default() };
    let admin = first.open_session(ADMIN_TOKEN).unwrap();
    let expired_token = admin.create_token(request).await.unwrap().token;
    let valid_token = create_token(&first).await;
    store.sequencer.kill_process();
    let host = store.network.create_host("second");
    host.set_wall_offset(-600);
    let (node, bucket) = store.start_node_on(&host, "second", |_| {}).await;
    bucket.set_faults(|request| request.matches("PUT", "").then_some(Fault::Fail));
    for _ in 0..120 {
        assert_eq!(use_token(&node, &expired_token).await, Err(Unavailable));
        sleep_s(1).await;
    }
    bucket.set_faults(|_| None);
    for _ in 0..30 {
        assert_ne!(use_token(&node, &expired_token).await, Ok(()));
        sleep_s(1).await;
    }
    assert_eq!(use_token(&node, &expired_token).await, Err(Unauthenticated));
    assert_eq!(use_token(&node, &valid_token).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn node_without_a_sequencer_checks_the_expiry_of_tokens_on_a_full_bucket() {
    let store = Store::start(None).await;
    let (first, _) = store.start_node("first", |_| {}).await;
    let (tenant, scope) = ("acme".into(), v1::Scope::Read.into());
    let request =
        v1::CreateTokenRequest { tenant, scope, ttl_ms: Some(5000), ..Default::default() };
    let admin = first.open_session(ADMIN_TOKEN).unwrap();
    let expired_token = admin.create_token(request).await.unwrap().token;
    let valid_token = create_token(&first).await;
    store.sequencer.kill_process();
    let host = store.network.create_host("second");
    host.set_wall_offset(-600);
    let environment = store.network.create_host("bucket").get_environment();
    let bucket = Arc::new(TestBucket::new(environment, store.objects.clone(), true));
    bucket.enable_response_times();
    bucket.set_faults(|request| request.matches("PUT", "").then_some(Fault::Full));
    let node = store.start_node_with_bucket(&host, "second", bucket, |_| {}).await;
    assert_ne!(use_token(&node, &expired_token).await, Ok(()));
    sleep_s(5).await;
    assert_eq!(use_token(&node, &valid_token).await, Ok(()));
    assert_eq!(use_token(&node, &expired_token).await, Err(Unauthenticated));
}

#[tokio::test(start_paused = true)]
async fn copy_refuses_the_cursors_of_its_original() {
    let open_admin = async |store: &Store, name| {
        store.start_node(name, |_| {}).await.0.open_session(ADMIN_TOKEN).unwrap()
    };
    let store = Store::start(None).await;
    let original = open_admin(&store, "original").await;
    let mutations = ["a", "b", "c"].map(|key| v1::Mutation::put(key, "")).into();
    let request = v1::TransactRequest { tenant: "acme".into(), mutations, ..Default::default() };
    original.transact(request.clone()).await.unwrap();
    let copied_store = store.start_backup("backup").await;
    let copy = open_admin(&copied_store, "copy").await;
    let mut scan = v1::ScanRequest { tenant: "acme".into(), limit: Some(1), ..Default::default() };
    scan.cursor = original.scan(scan.clone()).await.unwrap().next_cursor;
    // The copy has this snapshot, and an unrelated store has another at the same txid.
    assert_eq!(copy.scan(scan.clone()).await, original.scan(scan.clone()).await);
    let other_store = Store::start_on(TestNetwork::new(2), None).await;
    let other = open_admin(&other_store, "other").await;
    other.transact(request.clone()).await.unwrap();
    assert_eq!(other.scan(scan).await.unwrap_err().get_code(), ErrorCode::HistoryExpired);
    original.transact(request).await.unwrap();
    sleep_s(2).await;
    let time = v1::Point { kind: Some(v1::point::Kind::Time("-1s".into())) };
    for (point, reverse) in [(None, false), (None, true), (Some(time), false)] {
        let (tenant, limit, as_of) = (String::from("acme"), Some(1), point.clone());
        let mut scan =
            v1::ScanRequest { tenant: tenant.clone(), limit, as_of, reverse, ..Default::default() };
        let from = Some(Txid::ZERO.into());
        let mut diff = v1::DiffRequest { tenant, limit, from, to: point, ..Default::default() };
        for _ in 0..2 {
            scan.cursor = original.scan(scan.clone()).await.unwrap().next_cursor;
            diff.cursor = original.diff(diff.clone()).await.unwrap().next_cursor;
            let errors = [copy.scan(scan.clone()).await.err(), copy.diff(diff.clone()).await.err()];
            let codes = errors.map(|error| error.map(|error| error.get_code()));
            assert_eq!(codes, [Some(ErrorCode::HistoryExpired); 2]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn label_and_prefix_of_a_deleted_tenants_token_leave_the_admin_history() {
    let store = Store::start(None).await;
    let (node, _) = store.start_node("node", |_| {}).await;
    let admin = node.open_session(ADMIN_TOKEN).unwrap();
    let request = v1::SetRetentionRequest {
        retention_ms: 20_000,
        destroy_history: true,
        settings_version: read_settings_version(&admin).await,
        ..<_>::default()
    };
    admin.set_retention(request).await.unwrap();
    for (tenant, text) in [("erased", "customer-marker"), ("", "operator-marker")] {
        let request = v1::CreateTokenRequest {
            tenant: tenant.into(),
            all_tenants: tenant.is_empty(),
            scope: v1::Scope::Read.into(),
            label: text.into(),
            prefix: Some(text.into()),
            ttl_ms: Some(1000),
            ..Default::default()
        };
        admin.create_token(request).await.unwrap();
    }
    let count_texts = async || {
        let events = admin.list_admin_events(<_>::default()).await.unwrap().events;
        let text = String::from_iter(events.into_iter().map(|event| event.new_json));
        ["customer-marker", "operator-marker"].map(|marker| text.matches(marker).count())
    };
    let request = v1::DeleteTenantRequest {
        tenant: "erased".into(),
        destroy_history: true,
        settings_version: read_settings_version(&admin).await,
        ..<_>::default()
    };
    admin.delete_tenant(request).await.unwrap();
    assert_eq!(count_texts().await, [2, 2]);
    sleep_s(23).await;
    assert_eq!(count_texts().await, [0, 2]);
}

#[tokio::test(start_paused = true)]
async fn repeated_creation_returns_the_same_token_after_a_takeover() {
    let store = Store::start(None).await;
    let (node, _) = store.start_node("node", |_| {}).await;
    create_token(&node).await;
    let request = v1::CreateTokenRequest {
        tenant: "acme".into(),
        scope: v1::Scope::Read.into(),
        request_id: RequestId::new(node.get_time(), 1).to_bytes(),
        ..Default::default()
    };
    let admin = node.open_session(ADMIN_TOKEN).unwrap();
    let first = admin.create_token(request.clone()).await.unwrap();
    store.sequencer.kill_process();
    store.start_sequencer(&store.network.create_host("successor"), "successor").await;
    sleep_s(20).await;
    assert_eq!(admin.create_token(request).await.unwrap(), first);
}
