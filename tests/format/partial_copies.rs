//! Copies of stores that were created without the origin marker.

use std::time::Duration;

use logkv_log::format::CLAIM_PREFIX;
use logkv_storage::envelope::FormatVersion;

use crate::WALL_OFFSET_S;
use crate::cluster::Cluster;
use crate::fixture::Fixture;

#[tokio::test(start_paused = true)]
async fn copy_of_an_earlier_store_opens_only_with_its_records() {
    let source =
        Cluster::create(&Fixture::read_files(FormatVersion::V4).objects, WALL_OFFSET_S).await;
    let objects = source.create_backup().await.read_objects().await;
    // A root is emptied in the order of its listing.
    for last_deleted in ["", "copy0", "store"] {
        let mut objects = objects.clone();
        objects.retain(|name, _| name.as_str() >= last_deleted);
        let copy = Cluster::create(&objects, WALL_OFFSET_S).await;
        let _sequencer = copy.start_sequencer("sequencer");
        tokio::time::sleep(Duration::from_secs(30)).await;
        let is_new_claim =
            |name: &String| name.starts_with(CLAIM_PREFIX) && !objects.contains_key(name);
        let has_claimed = copy.read_objects().await.keys().any(is_new_claim);
        assert_eq!(
            has_claimed,
            last_deleted.is_empty(),
            "without the objects below {last_deleted:?}"
        );
    }
}
