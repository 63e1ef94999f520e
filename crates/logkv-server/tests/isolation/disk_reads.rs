//! The reads of a pipeline that miss memory.

use futures::{StreamExt, TryStreamExt, stream};
use logkv_protocol::fields::GRPC_HEADER_BYTES;
use logkv_protocol::v1;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use prost::Message;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn gets_from_the_disk_follow_those_from_memory_and_need_no_permit_of_the_bucket_reads() {
    let cluster = Cluster::start(1, |config| {
        (config.cache.memory_capacity_bytes, config.max_waiting_requests) = (0, 0);
    })
    .await;
    for index in 0..40 {
        cluster.put_value("tenant", &index.to_string(), 20_000 + index).await;
    }
    // The values leave the tail, and are too large for the row cache.
    sleep_s(120).await;
    cluster.put_value("tenant", "40", 20_040).await;
    let create_request = |index: u32| Operation::Get(create_get("tenant", &index.to_string()));
    let batch = create_batch((0..=40).map(create_request)).encode_to_vec();
    let frames = cluster.admin.run_pipeline(stream::iter([Ok(batch.into())]).boxed());
    let (frames, mut ids): (Vec<_>, _) = (frames.try_collect().await.unwrap(), Vec::new());
    for frame in frames {
        let batch = v1::ResponseBatch::decode(frame.slice(GRPC_HEADER_BYTES..)).unwrap();
        for v1::Response { id, outcome } in batch.responses {
            let Some(Outcome::Get(get)) = outcome else { panic!("{outcome:?}") };
            assert_eq!(get.value.unwrap().len() as u64, 20_000 + id);
            ids.push(id);
        }
    }
    assert_eq!((ids[0], ids.len()), (40, 41));
}
