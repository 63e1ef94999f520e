//! A TCP proxy on loopback that can stop forwarding without closing a connection.

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

/// Dropping it closes its connections.
pub struct Proxy {
    pub address: String,
    /// Absent while the proxy is blocked.
    route: watch::Sender<Option<String>>,
    _task: AbortOnDropHandle<()>,
}

impl Proxy {
    /// Starts a blocked proxy.
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (route, routes) = watch::channel(None);
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((stream, _)) = listener.accept().await {
                connections.spawn(forward_connection(stream, routes.clone()));
            }
        });
        Self { address, route, _task: AbortOnDropHandle::new(task) }
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Forwards to an address or an `http` URL. Bytes that were held back arrive now.
    pub fn forward_to(&self, target: &str) {
        self.route.send_replace(Some(target.trim_start_matches("http://").into()));
    }

    /// Holds back all bytes in both directions, like a network partition.
    pub fn block_traffic(&self) {
        self.route.send_replace(None);
    }
}

async fn forward_connection(
    mut client: TcpStream,
    mut routes: watch::Receiver<Option<String>>,
) -> Option<()> {
    let target = routes.wait_for(Option::is_some).await.ok()?.clone()?;
    let mut server = TcpStream::connect(target).await.ok()?;
    client.set_nodelay(true).and(server.set_nodelay(true)).ok()?;
    let mut copy = std::pin::pin!(tokio::io::copy_bidirectional(&mut client, &mut server));
    loop {
        tokio::select! {
            _ = &mut copy => return None,
            result = routes.wait_for(Option::is_none) => drop(result.ok()?),
        }
        routes.wait_for(Option::is_some).await.ok()?;
    }
}
