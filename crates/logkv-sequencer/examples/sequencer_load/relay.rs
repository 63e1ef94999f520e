//! The alternative to direct barriers: nodes ask a relay, which shares one barrier among them.

use std::io;
use std::sync::Arc;

use logkv_feed::LogClient;
use logkv_runtime::{Connection, Network, TcpNetwork};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Starts a relay, and returns its address.
pub async fn start(client: Arc<LogClient>) -> String {
    let mut listener = TcpNetwork.listen("127.0.0.1:0").await.expect("a free port");
    let address = listener.get_address();
    tokio::spawn(super::node::hold_shards(client.clone()));
    tokio::spawn(async move {
        while let Ok(connection) = listener.accept().await {
            tokio::spawn(answer_barriers(client.clone(), connection));
        }
    });
    address
}

async fn answer_barriers(client: Arc<LogClient>, mut connection: Connection) -> io::Result<()> {
    // A read into a larger buffer tells Tokio that the socket is empty, which saves a system call.
    while connection.read(&mut [0; 64]).await? > 0 {
        connection.write_u64(client.request_barrier().await.0).await?;
    }
    Ok(())
}

/// Waits for one barrier through the relay at the other end of `connection`.
pub async fn request_barrier(connection: &mut Connection) -> io::Result<()> {
    connection.write_u8(0).await?;
    connection.read(&mut [0; 64]).await.map(drop)
}
