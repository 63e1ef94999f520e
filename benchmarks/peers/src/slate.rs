//! SlateDB as a store, embedded in this process on a runtime of its own. Its reads name no
//! snapshot, so only the values are checked.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use logkv_bench::{ExternalStore, Store};
use logkv_bucket::{BucketConfig, BucketServer, Profile};
use logkv_client::v1::request::Operation;
use logkv_client::{ResponseSink, Result, v1};
use slatedb::config::{DurabilityLevel, ReadOptions, ScanOptions};
use slatedb::db_cache::foyer::{FoyerCache, FoyerCacheOptions};
use slatedb::object_store::aws::AmazonS3Builder;
use slatedb::{Db, Settings, WriteBatch};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

use crate::requests::{
    Backend, Dispatcher, convert_error, create_cursor, create_unsupported_error, get_scan_range,
    join_key, refuse_stream, require_latest, strip_tenant,
};
use crate::single_put::SinglePutStore;

const BUCKET_NAME: &str = "peers";
const BUCKET_THREAD_COUNT: usize = 4;
/// Holds the data of the peer workloads, as logkv's caches do.
const CACHE_SIZE_BYTES: u64 = 8 << 30;

/// Dropping it stops the database and the bucket.
pub struct Database {
    database: Arc<Db>,
    runtime: Runtime,
    _bucket_runtime: Runtime,
}

impl Database {
    pub fn start(directory: &Path, profile: Profile, thread_count: usize) -> anyhow::Result<Self> {
        let create_runtime = |name, count| {
            Builder::new_multi_thread().thread_name(name).worker_threads(count).enable_all().build()
        };
        let (runtime, bucket_runtime) = (
            create_runtime("slatedb", thread_count)?,
            create_runtime("bucket", BUCKET_THREAD_COUNT)?,
        );
        let bucket = bucket_runtime.block_on(start_bucket(directory, profile))?;
        let settings = Settings {
            flush_interval: Some(Duration::from_millis(10)),
            l0_sst_size_bytes: 256 << 20,
            l0_max_ssts: 64,
            l0_max_ssts_per_key: 64,
            max_unflushed_bytes: 4 << 30,
            ..Default::default()
        };
        let database = runtime.block_on(async {
            let options =
                FoyerCacheOptions { max_capacity: CACHE_SIZE_BYTES, ..Default::default() };
            let store = Arc::new(SinglePutStore(Arc::new(bucket.build()?)));
            let builder = Db::builder("slatedb", store).with_settings(settings);
            anyhow::Ok(
                builder
                    .with_db_cache(Arc::new(FoyerCache::new_with_opts(options)), 0)
                    .build()
                    .await?,
            )
        })?;
        Ok(Self { database: Arc::new(database), runtime, _bucket_runtime: bucket_runtime })
    }

    pub fn open_store(&self) -> ExternalStore {
        let (database, runtime) = (self.database.clone(), self.runtime.handle().clone());
        let connector = Arc::new(move || {
            Ok(Arc::new(SlateStore {
                database: database.clone(),
                dispatcher: Dispatcher::new(runtime.clone()),
            }) as _)
        });
        ExternalStore { connector, initial_txid: 0, process_ids: Vec::new(), data_directory: None }
    }
}

/// Starts the stand-in on loopback, and returns a client configuration with static credentials.
async fn start_bucket(directory: &Path, profile: Profile) -> anyhow::Result<AmazonS3Builder> {
    let create_secret = || format!("{:032x}", rand::random::<u128>());
    let (access_key_id, secret_access_key) = (create_secret(), create_secret());
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let client = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr()?))
        .with_allow_http(true)
        .with_region("us-east-1")
        .with_bucket_name(BUCKET_NAME)
        .with_unsigned_payload(true)
        .with_access_key_id(&access_key_id)
        .with_secret_access_key(&secret_access_key);
    let server = BucketServer::open(BucketConfig {
        directory: directory.into(),
        log_directory: None,
        bucket_name: BUCKET_NAME.into(),
        profile,
        access_key_id,
        secret_access_key,
        admin_token: create_secret(),
    })?;
    tokio::spawn(server.serve_connections(listener, CancellationToken::new()));
    Ok(client)
}

struct SlateStore {
    database: Arc<Db>,
    dispatcher: Dispatcher,
}

impl Store for SlateStore {
    fn submit_requests(&self, requests: Vec<(u64, Operation)>, sink: &Arc<dyn ResponseSink>) {
        for request in requests {
            self.dispatcher.spawn_request(self.database.clone(), request, sink);
        }
    }

    fn watch(&self, _request: v1::WatchRequest) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        refuse_stream("watches")
    }

    fn history(&self, _request: v1::HistoryRequest) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        refuse_stream("replays")
    }

    fn has_txids(&self) -> bool {
        false
    }
}

/// Reads see only durable writes, as logkv's do.
impl Backend for Arc<Db> {
    async fn get_value(self, request: v1::GetRequest) -> Result<v1::GetResponse> {
        require_latest(request.as_of.as_ref())?;
        let options = ReadOptions::new().with_durability_filter(DurabilityLevel::Remote);
        let value = self.get_with_options(join_key(&request.tenant, &request.key), &options).await;
        Ok(v1::GetResponse { value: value.map_err(convert_error)?, ..Default::default() })
    }

    async fn scan_rows(self, request: v1::ScanRequest) -> Result<v1::ScanResponse> {
        require_latest(request.as_of.as_ref())?;
        let options = ScanOptions::new()
            .with_durability_filter(DurabilityLevel::Remote)
            .with_cache_blocks(true);
        let mut rows = self
            .scan_with_options(get_scan_range(&request), &options)
            .await
            .map_err(convert_error)?;
        let (mut items, row_count) = (Vec::new(), request.limit() as usize);
        while items.len() < row_count
            && let Some(row) = rows.next().await.map_err(convert_error)?
        {
            items.push(v1::Entry {
                key: strip_tenant(&row.key),
                value: row.value,
                txid: 0,
                ttl_ms: 0,
            });
        }
        Ok(v1::ScanResponse {
            next_cursor: create_cursor(items.len() == row_count),
            items,
            ..Default::default()
        })
    }

    async fn write_keys(self, request: v1::TransactRequest) -> Result<u64> {
        if !request.conditions.is_empty() {
            return Err(create_unsupported_error("conditions"));
        }
        let mut batch = WriteBatch::new();
        for v1::Mutation { key, value, .. } in request.mutations {
            let key = join_key(&request.tenant, &key);
            match value {
                Some(value) => batch.put_bytes(key.into(), value),
                None => batch.delete(key),
            }
        }
        let write = self.write(batch).await.map_err(convert_error)?;
        write.await_durable().await.map_err(convert_error).map(|()| 0)
    }
}
