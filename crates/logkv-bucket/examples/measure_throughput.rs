//! Measures how many bytes per second a running bucket moves.
//!
//! Usage: `measure_throughput BUCKET OBJECT_MIB CONNECTIONS`, with the `AWS_*` variables of the bucket.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;

const PHASE_DURATION: Duration = Duration::from_secs(4);

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [bucket_name, object_mib, connection_count] = &arguments[..] else {
        return Err("usage: measure_throughput BUCKET OBJECT_MIB CONNECTIONS".into());
    };
    // Required here, so that the client never falls back to another endpoint or credential source.
    for name in ["AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
        std::env::var(name).map_err(|error| format!("{name}: {error}"))?;
    }
    let client = AmazonS3Builder::from_env()
        .with_bucket_name(bucket_name)
        .with_unsigned_payload(true)
        .build()?;
    let payload = Bytes::from(vec![1; object_mib.parse::<usize>()? << 20]);
    let paths: Vec<Path> = (0..connection_count.parse::<usize>()?)
        .map(|index| format!("throughput/{index}").into())
        .collect();
    for (name, payload) in [("PUT", Some(payload)), ("GET", None)] {
        let start_time = Instant::now();
        let tasks = paths.iter().map(|path| {
            tokio::spawn(repeat_request(client.clone(), path.clone(), payload.clone()))
        });
        let size_bytes = try_join_all(tasks).await?.into_iter().sum::<Result<usize>>()?;
        let size_gb = size_bytes as f64 / 1e9;
        println!(
            "{name}: {size_gb:.1} GB at {:.2} GB/s",
            size_gb / start_time.elapsed().as_secs_f64()
        );
    }
    try_join_all(paths.iter().map(|path| client.delete(path))).await?;
    Ok(())
}

/// Uploads `payload`, or downloads without one, for one phase. Returns the bytes moved.
async fn repeat_request(client: AmazonS3, path: Path, payload: Option<Bytes>) -> Result<usize> {
    let (start_time, mut size_bytes) = (Instant::now(), 0);
    while start_time.elapsed() < PHASE_DURATION {
        size_bytes += match &payload {
            Some(payload) => {
                client.put(&path, payload.clone().into()).await.map(|_| payload.len())?
            }
            None => {
                let chunks = client.get(&path).await?.into_stream();
                chunks.try_fold(0, async |sum, chunk| Ok(sum + chunk.len())).await?
            }
        };
    }
    Ok(size_bytes)
}
