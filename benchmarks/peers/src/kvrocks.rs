//! Kvrocks as a store. Its reads name no snapshot, so only the values are checked.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use futures::stream::BoxStream;
use logkv_bench::{ExternalStore, Store};
use logkv_client::v1::request::Operation;
use logkv_client::{ResponseSink, Result, v1};
use parking_lot::Mutex;
use redis::aio::MultiplexedConnection;
use redis::io::tcp::TcpSettings;
use redis::{AsyncConnectionConfig, Client, Cmd, FromRedisValue, IntoConnectionInfo, cmd};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::kvrocks_server::KvrocksServer;
use crate::requests::{
    Backend, Dispatcher, convert_error, create_unsupported_error, get_scan_range, join_key,
    refuse_stream, require_latest,
};

const START_TIMEOUT: Duration = Duration::from_secs(30);
/// Per generator thread.
const MAX_CONNECTION_COUNT: usize = 64;

/// Waits until the server accepts connections.
pub async fn open_store(server: &mut KvrocksServer) -> anyhow::Result<ExternalStore> {
    let target = format!("redis://{}", server.address).into_connection_info()?;
    let client = Client::open(target.set_tcp_settings(TcpSettings::default().set_nodelay(true)))?;
    let deadline = Instant::now() + START_TIMEOUT;
    while let Err(error) = client.get_multiplexed_async_connection().await {
        if let Some(status) = server.process.try_wait()? {
            bail!("Kvrocks ended with {status}");
        }
        ensure!(Instant::now() < deadline, "Kvrocks is not ready after {START_TIMEOUT:?}: {error}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let connector = Arc::new(move || {
        let pool = Arc::new(ConnectionPool {
            client: client.clone(),
            permits: Semaphore::new(MAX_CONNECTION_COUNT),
            idle_connections: Mutex::default(),
        });
        Ok(Arc::new(KvrocksStore { pool, dispatcher: Dispatcher::new(Handle::current()) }) as _)
    });
    Ok(ExternalStore {
        connector,
        initial_txid: 0,
        process_ids: vec![server.process.id()],
        data_directory: Some(server.directory.clone()),
    })
}

struct KvrocksStore {
    pool: Arc<ConnectionPool>,
    dispatcher: Dispatcher,
}

impl Store for KvrocksStore {
    fn submit_requests(&self, requests: Vec<(u64, Operation)>, sink: &Arc<dyn ResponseSink>) {
        for request in requests {
            self.dispatcher.spawn_request(self.pool.clone(), request, sink);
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

/// A connection has one command in flight, since a pipelined one would wait for the disk reads of
/// its predecessors.
struct ConnectionPool {
    client: Client,
    permits: Semaphore,
    idle_connections: Mutex<Vec<MultiplexedConnection>>,
}

impl ConnectionPool {
    async fn run_command<T: FromRedisValue>(&self, command: &Cmd) -> Result<T> {
        let _permit = self.permits.acquire().await.map_err(convert_error)?;
        let idle_connection = self.idle_connections.lock().pop();
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => self.open_connection().await?,
        };
        let reply = command.query_async(&mut connection).await.map_err(convert_error)?;
        self.idle_connections.lock().push(connection);
        Ok(reply)
    }

    /// The [`Dispatcher`] has the only timeout.
    async fn open_connection(&self) -> Result<MultiplexedConnection> {
        let config =
            AsyncConnectionConfig::new().set_connection_timeout(None).set_response_timeout(None);
        let connection = self.client.get_multiplexed_async_connection_with_config(&config);
        connection.await.map_err(convert_error)
    }
}

impl Backend for Arc<ConnectionPool> {
    async fn get_value(self, request: v1::GetRequest) -> Result<v1::GetResponse> {
        require_latest(request.as_of.as_ref())?;
        let value = self.run_command(&Cmd::get(join_key(&request.tenant, &request.key))).await?;
        Ok(v1::GetResponse { value, ..Default::default() })
    }

    /// `SCAN` reads whole rows from the disk but returns only their keys, and an `MGET` of the values
    /// would repeat its work. So the keys are checked here, and the generator gets an empty page.
    async fn scan_rows(self, request: v1::ScanRequest) -> Result<v1::ScanResponse> {
        require_latest(request.as_of.as_ref())?;
        let cursor = match request.start_after.as_str() {
            "" => b"0".into(),
            key => [b"_".into(), join_key(&request.tenant, key)].concat(),
        };
        let pattern = [join_key(&request.tenant, &request.prefix), b"*".into()].concat();
        let arguments = (cursor, "MATCH", pattern, "COUNT", request.limit());
        let (_, keys): (Vec<u8>, Vec<Vec<u8>>) =
            self.run_command(cmd("SCAN").arg(arguments)).await?;
        let range = get_scan_range(&request);
        if !keys.is_sorted() || !keys.iter().all(|key| range.contains(key)) {
            return Err(convert_error("SCAN returned a key out of order or outside its range"));
        }
        Ok(v1::ScanResponse::default())
    }

    async fn write_keys(self, request: v1::TransactRequest) -> Result<u64> {
        let v1::TransactRequest { tenant, conditions, mutations, .. } = request;
        let put_count = mutations.iter().filter(|mutation| mutation.value.is_some()).count();
        if !conditions.is_empty() || (1..mutations.len()).contains(&put_count) {
            return Err(create_unsupported_error("conditions, or puts and deletes in one write"));
        }
        let mut command = cmd(if put_count == 0 { "DEL" } else { "MSET" });
        for v1::Mutation { key, value, .. } in &mutations {
            command.arg(join_key(&tenant, key)).arg(value.as_deref());
        }
        self.run_command(&command).await.map(|()| 0)
    }
}
