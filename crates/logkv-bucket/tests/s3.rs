//! Drives the server over sockets with `object_store`, the client that logkv uses.

use std::path::Path as FilePath;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use logkv_bucket::{BucketConfig, BucketServer, Profile, Statistics};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use serde_json::{Value, json};
use tempfile::tempdir;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

struct TestBucket {
    url: String,
    client: AmazonS3,
    shutdown: CancellationToken,
    server: JoinHandle<()>,
}

fn create_config(directory: &FilePath, profile: Profile) -> BucketConfig {
    BucketConfig {
        directory: directory.into(),
        log_directory: None,
        bucket_name: "test".into(),
        profile,
        access_key_id: "key".into(),
        secret_access_key: "secret".into(),
        admin_token: "token".into(),
    }
}

fn configure_client(url: &str) -> AmazonS3Builder {
    AmazonS3Builder::new()
        .with_endpoint(url)
        .with_allow_http(true)
        .with_bucket_name("test")
        .with_access_key_id("key")
        .with_secret_access_key("secret")
        .with_unsigned_payload(true)
        .with_retry(RetryConfig { max_retries: 0, ..<_>::default() })
}

impl TestBucket {
    async fn start(directory: &FilePath, profile: Profile) -> Self {
        Self::start_with_config(create_config(directory, profile)).await
    }

    async fn start_with_config(config: BucketConfig) -> Self {
        let server =
            tokio::task::spawn_blocking(|| BucketServer::open(config)).await.unwrap().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let shutdown = CancellationToken::new();
        let server = tokio::spawn(server.serve_connections(listener, shutdown.clone()));
        Self { client: configure_client(&url).build().unwrap(), url, shutdown, server }
    }

    async fn create_object(&self, key: &str, value: impl Into<Bytes>) -> Result<(), Error> {
        let path = Path::parse(key).unwrap();
        self.client.put_opts(&path, value.into().into(), PutMode::Create.into()).await.map(drop)
    }

    async fn read_object(&self, key: &str) -> Result<Bytes, Error> {
        self.client.get(&Path::parse(key).unwrap()).await?.bytes().await
    }

    /// Returns the keys and common prefixes of every page, with two entries in a page.
    async fn list_names(&self, prefix: &str, mut options: PaginatedListOptions) -> Vec<String> {
        options.max_keys = Some(2);
        let mut names = Vec::new();
        loop {
            let page = self.client.list_paginated(Some(prefix), options.clone()).await.unwrap();
            let keys = page.result.objects.iter().map(|object| object.location.to_string());
            let mut page_names: Vec<_> = keys
                .chain(page.result.common_prefixes.iter().map(|prefix| format!("{prefix}/")))
                .collect();
            assert!((1..=2).contains(&page_names.len()), "page {page_names:?}");
            page_names.sort();
            names.extend(page_names);
            options.page_token = page.page_token;
            if options.page_token.is_none() {
                return names;
            }
        }
    }

    async fn put_faults(&self, token: &str, faults: Value) -> u16 {
        let request = reqwest::Client::new().put(format!("{}/_control/faults", self.url));
        request.bearer_auth(token).json(&faults).send().await.unwrap().status().as_u16()
    }

    async fn remove_all_objects(&self, token: &str) -> reqwest::Response {
        let request = reqwest::Client::new().delete(format!("{}/_control/objects", self.url));
        request.bearer_auth(token).send().await.unwrap()
    }

    async fn get_statistics(&self) -> Statistics {
        let request = reqwest::Client::new().get(format!("{}/_control/stats", self.url));
        request.bearer_auth("token").send().await.unwrap().json().await.unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn exactly_one_concurrent_create_wins() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Instant).await;
    for round in 0..30 {
        let key = format!("log/{round}/0");
        let results =
            join_all((0..16).map(|value| bucket.create_object(&key, vec![value; 4096]))).await;
        let is_conflict =
            |result: &Result<(), Error>| matches!(result, Err(Error::AlreadyExists { .. }));
        assert_eq!(results.iter().filter(|result| is_conflict(result)).count(), 15);
        let winner = results.iter().position(Result::is_ok).unwrap();
        assert_eq!(bucket.read_object(&key).await.unwrap(), vec![winner as u8; 4096]);
    }
    assert_eq!(std::fs::read_dir(directory.path().join("staging")).unwrap().count(), 0);
}

#[tokio::test]
async fn ranges_and_metadata_match_the_object() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Instant).await;
    let value: Bytes = (0..3_500_000u32).map(|index| (index % 251) as u8).collect();
    let start_time = SystemTime::now();
    bucket.create_object("large", value.clone()).await.unwrap();
    bucket.create_object("empty", "").await.unwrap();
    let path = Path::from("large");
    for range in [0..1, 5..(1 << 20) + 5, 7..2_500_000, 3_499_999..9_000_000] {
        let expected = value.slice(range.start as usize..value.len().min(range.end as usize));
        assert!(
            bucket.client.get_range(&path, range.clone()).await.unwrap() == expected,
            "{range:?}"
        );
    }
    assert!(
        bucket
            .client
            .get_range(&path, 3_500_000..3_500_001)
            .await
            .unwrap_err()
            .to_string()
            .contains("InvalidRange")
    );
    assert!(bucket.read_object("large").await.unwrap() == value);
    assert_eq!(bucket.read_object("empty").await.unwrap(), "");
    let metadata = bucket.client.head(&path).await.unwrap();
    assert_eq!(metadata.size, 3_500_000);
    // The header has whole seconds.
    assert!(
        (start_time - Duration::from_secs(1)..=SystemTime::now())
            .contains(&SystemTime::from(metadata.last_modified))
    );
    assert!(matches!(bucket.client.head(&"absent".into()).await, Err(Error::NotFound { .. })));
}

#[tokio::test]
async fn listing_pages_by_prefix_offset_and_delimiter() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Instant).await;
    let keys = ["a", "b", "b/1", "b/2/x", "b/2/y", "b/2/z", "b/3 &+é", "b/4/x", "b0", "c"];
    for key in keys {
        bucket.create_object(key, key).await.unwrap();
    }
    assert_eq!(bucket.list_names("", <_>::default()).await, keys);
    assert_eq!(bucket.list_names("b/", <_>::default()).await, keys[2..8]);
    let after = PaginatedListOptions { offset: Some("b/2/y".into()), ..<_>::default() };
    assert_eq!(bucket.list_names("b/", after).await, keys[5..8]);
    let grouped = PaginatedListOptions { delimiter: Some("/".into()), ..<_>::default() };
    assert_eq!(bucket.list_names("b/", grouped).await, ["b/1", "b/2/", "b/3 &+é", "b/4/"]);
}

#[tokio::test]
async fn zonal_listing_is_unsorted_and_has_each_key_once() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Zonal).await;
    let keys: Vec<_> = (10..35).map(|index| format!("a/{index}")).collect();
    for key in keys.iter().map(String::as_str).chain(["a/b/1", "a/b/2", "a0"]) {
        bucket.create_object(key, "1").await.unwrap();
    }
    let grouped = PaginatedListOptions { delimiter: Some("/".into()), ..<_>::default() };
    for (options, other_names) in [(<_>::default(), &["a/b/1", "a/b/2"][..]), (grouped, &["a/b/"])]
    {
        let mut names = bucket.list_names("a/", options).await;
        assert!(!names.is_sorted(), "{names:?}");
        names.sort();
        assert_eq!(names[..keys.len()], keys);
        assert_eq!(names[keys.len()..], *other_names);
    }
    let page = bucket.client.list_paginated(None, <_>::default()).await.unwrap();
    assert_eq!((page.result.objects.len(), page.page_token), (keys.len() + 3, None));
    assert!(!page.result.objects.is_sorted_by_key(|object| &object.location));
}

#[tokio::test]
async fn zonal_listing_continues_after_its_last_key_is_deleted() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Zonal).await;
    for index in 0..9 {
        bucket.create_object(&format!("a/{index}"), "1").await.unwrap();
    }
    let mut options = PaginatedListOptions { max_keys: Some(3), ..<_>::default() };
    for _ in 0..3 {
        let page = bucket.client.list_paginated(Some("a/"), options.clone()).await.unwrap();
        for object in page.result.objects {
            bucket.client.delete(&object.location).await.unwrap();
        }
        options.page_token = page.page_token;
    }
    assert_eq!((options.page_token, bucket.get_statistics().await.total.object_count), (None, 0));
}

#[tokio::test]
async fn zonal_listing_refuses_offsets_partial_prefixes_and_other_delimiters() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Zonal).await;
    for (prefix, options, expected) in [
        (
            "a/",
            PaginatedListOptions { offset: Some("a/1".into()), ..<_>::default() },
            "start-after",
        ),
        ("a/1", PaginatedListOptions::default(), "a prefix that ends with /"),
        (
            "a/",
            PaginatedListOptions { delimiter: Some("-".into()), ..<_>::default() },
            "only the delimiter /",
        ),
    ] {
        let error =
            bucket.client.list_paginated(Some(prefix), options).await.unwrap_err().to_string();
        assert!(error.contains("400") && error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn unreachable_bucket_applies_and_answers_nothing() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Instant).await;
    bucket.create_object("old", "1").await.unwrap();
    assert_eq!(
        bucket.put_faults("token", json!([{"action": "unreachable", "delay_ms": 0}])).await,
        200
    );
    for error in [
        bucket.create_object("new", "1").await.unwrap_err(),
        bucket.read_object("old").await.unwrap_err(),
        bucket.client.head(&"old".into()).await.unwrap_err(),
        bucket.client.list_paginated(None, <_>::default()).await.unwrap_err(),
        bucket.client.delete(&"old".into()).await.unwrap_err(),
    ] {
        assert!(error.to_string().contains("HTTP error"), "{error}");
    }
    bucket.put_faults("token", json!([])).await;
    assert_eq!(bucket.list_names("", <_>::default()).await, ["old"]);
}

#[tokio::test]
async fn emptied_bucket_accepts_its_keys_again_and_stays_empty_after_a_restart() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Zonal).await;
    for key in ["identity", "a/1", "a/2"] {
        bucket.create_object(key, "old").await.unwrap();
    }
    assert_eq!(bucket.remove_all_objects("wrong").await.status(), 401);
    let response: Value = bucket.remove_all_objects("token").await.json().await.unwrap();
    assert_eq!(response, json!({"deleted_object_count": 3}));
    assert!(matches!(bucket.read_object("identity").await, Err(Error::NotFound { .. })));
    bucket.create_object("a/1", "new").await.unwrap();
    let total = bucket.get_statistics().await.total;
    assert_eq!((total.object_count, total.stored_bytes), (1, 3));
    bucket.shutdown.cancel();
    bucket.server.await.unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Zonal).await;
    assert_eq!(bucket.list_names("", <_>::default()).await, ["a/1"]);
    assert_eq!(bucket.read_object("a/1").await.unwrap(), "new");
}

#[tokio::test]
async fn objects_and_deletions_survive_a_restart() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Instant).await;
    let long_key = format!("{}/x", "é".repeat(500));
    let keys = ["a", "a.object/b", "a/b", "a/b+/c", "gone/1", "gone/2", &long_key];
    for key in keys {
        bucket.create_object(key, key.to_owned()).await.unwrap();
    }
    let deletions = futures::stream::iter(["gone/1", "gone/2", "gone/3"].map(|key| Ok(key.into())));
    assert_eq!(
        bucket.client.delete_stream(deletions.boxed()).try_collect::<Vec<_>>().await.unwrap().len(),
        3
    );
    assert_eq!(bucket.get_statistics().await.prefixes["gone"].deleted_object_count, 2);
    bucket.shutdown.cancel();
    bucket.server.await.unwrap();

    let bucket = TestBucket::start(directory.path(), Profile::Instant).await;
    let expected: Vec<_> = keys.into_iter().filter(|key| !key.starts_with("gone")).collect();
    assert_eq!(bucket.list_names("", <_>::default()).await, expected);
    for key in &expected {
        assert_eq!(bucket.read_object(key).await.unwrap(), *key);
    }
    assert_eq!(bucket.get_statistics().await.total.stored_bytes, expected.concat().len() as u64);
    let error =
        BucketServer::open(create_config(directory.path(), Profile::Instant)).err().unwrap();
    assert!(error.to_string().contains("another process is using"), "{error}");
}

#[tokio::test]
async fn log_directory_holds_exactly_the_objects_of_the_log() {
    let (directory, log_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let create_split_config = |directory, log_directory: &FilePath| BucketConfig {
        log_directory: Some(log_directory.into()),
        ..create_config(directory, Profile::Instant)
    };
    let config = create_split_config(directory.path(), log_directory.path());
    let keys = ["index/1", "log/1/2", "logs"];
    let bucket = TestBucket::start_with_config(config.clone()).await;
    for key in keys {
        bucket.create_object(key, key).await.unwrap();
    }
    bucket.shutdown.cancel();
    bucket.server.await.unwrap();
    let is_in_log_directory =
        keys.map(|key| log_directory.path().join(format!("objects/{key}.object")).exists());
    assert_eq!(is_in_log_directory, [false, true, false]);

    let swapped_config = create_split_config(log_directory.path(), directory.path());
    let error = BucketServer::open(swapped_config).err().unwrap();
    assert!(error.to_string().contains("is in the wrong directory"), "{error}");

    let bucket = TestBucket::start_with_config(config).await;
    assert_eq!(bucket.list_names("", <_>::default()).await, keys);
    for key in keys {
        assert_eq!(bucket.read_object(key).await.unwrap(), key);
    }
}

#[tokio::test]
async fn wrong_credentials_and_invalid_faults_are_refused() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Instant).await;
    let builder = configure_client(&bucket.url);
    for (builder, expected) in [
        (builder.clone().with_secret_access_key("wrong"), "SignatureDoesNotMatch"),
        (builder.clone().with_skip_signature(true), "AccessDenied"),
        (builder.with_bucket_name("other"), "NoSuchBucket"),
    ] {
        let error = builder.build().unwrap().put(&"a".into(), "1".into()).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    assert_eq!(bucket.put_faults("wrong", json!([{"action": "fail"}])).await, 401);
    for fault in [
        json!({"action": "fail", "probability": 2}),
        json!({"action": "fail", "prefx": "a"}),
        json!({"action": "delay"}),
        json!({"action": "unknown"}),
    ] {
        assert_eq!(bucket.put_faults("token", json!([{"action": "fail"}, fault])).await, 400);
    }
    bucket.create_object("a", "1").await.unwrap();
}

#[tokio::test]
async fn each_fault_has_its_effect_on_matching_requests_only() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Instant).await;
    let cases =
        [("fail", "500", false), ("conflict", "409", false), ("drop_response", "HTTP error", true)];
    for (action, message, is_applied) in cases {
        let fault =
            json!({"method": "PUT", "prefix": "log/", "action": action, "probability": 1.0});
        assert_eq!(bucket.put_faults("token", json!([fault])).await, 200);
        let key = format!("log/{action}");
        let error = bucket.create_object(&key, vec![0; 4 << 20]).await.unwrap_err();
        assert!(error.to_string().contains(message), "{action}: {error}");
        assert_eq!(bucket.read_object(&key).await.is_ok(), is_applied, "{action}");
        bucket.create_object(&format!("index/{action}"), "1").await.unwrap();
    }
    let Statistics { total, prefixes, .. } = bucket.get_statistics().await;
    assert_eq!(
        (total.request_count, total.put_count, total.get_count, total.failed_count),
        (9, 6, 3, 3)
    );
    let log = &prefixes["log"];
    assert_eq!(
        (log.received_bytes, log.written_bytes, log.read_bytes),
        (12 << 20, 4 << 20, 4 << 20)
    );
    assert_eq!((prefixes["index"].object_count, prefixes["index"].failed_count), (3, 0));
}

#[tokio::test]
async fn put_takes_effect_after_its_client_disconnects() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Instant).await;
    bucket
        .put_faults("token", json!([{"method": "PUT", "action": "delay", "delay_ms": 2000}]))
        .await;
    let wait_until_received = async {
        while std::fs::read_dir(directory.path().join("staging")).unwrap().count() == 0 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        result = bucket.create_object("late", "1") => panic!("the PUT was not delayed: {result:?}"),
        () = wait_until_received => {}
    }
    assert!(matches!(bucket.read_object("late").await, Err(Error::NotFound { .. })));
    let wait_until_stored = async {
        while bucket.read_object("late").await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_until_stored).await.unwrap();
}

#[tokio::test]
async fn reference_download_takes_at_least_its_transfer_time() {
    let directory = tempdir().unwrap();
    let bucket = TestBucket::start(directory.path(), Profile::Reference).await;
    bucket.create_object("large", vec![1; 27_000_000]).await.unwrap();
    let start_time = std::time::Instant::now();
    assert_eq!(bucket.read_object("large").await.unwrap().len(), 27_000_000);
    assert!(start_time.elapsed() >= Duration::from_millis(320));
}

#[tokio::test]
async fn start_deletes_only_its_own_staged_files() {
    let directory = tempdir().unwrap();
    let staging = directory.path().join("staging");
    std::fs::create_dir(&staging).unwrap();
    let paths = [".tmpAbc123", "settings.toml"].map(|name| staging.join(name));
    paths.iter().for_each(|path| std::fs::write(path, "contents").unwrap());
    TestBucket::start(directory.path(), Profile::Instant).await;
    assert_eq!(paths.map(|path| path.exists()), [false, true]);
}
