//! A list of stripes belongs to one store.

use std::sync::Arc;

use logkv_runtime::testing::TestNetwork;
use logkv_storage::{Bucket, BucketError, MemoryBucket, StripedBucket};

fn create_stripe() -> Arc<MemoryBucket> {
    Arc::new(MemoryBucket::new(TestNetwork::new(1).create_host("node").get_environment()))
}

async fn open_stripes(stripes: [&Arc<MemoryBucket>; 2]) -> Result<(), BucketError> {
    let stripes = stripes.map(|stripe| stripe.clone() as Arc<dyn Bucket>);
    let decode_store_id = |_: &str, bytes: &[u8]| str::from_utf8(bytes).ok()?.parse().ok();
    StripedBucket::new(stripes.into(), decode_store_id).list("log/", "", 1).await.map(drop)
}

/// Returns stripes without a list ID. Their descriptor and their segment hold only `store_id`.
async fn create_store_of_release_0_2(store_id: &'static str) -> [Arc<MemoryBucket>; 2] {
    let stripes = [create_stripe(), create_stripe()];
    for (index, name, text) in [
        (0, "store", "stripe 1 of 2"),
        (0, "store-descriptor", store_id),
        (1, "store", "stripe 2 of 2"),
        (1, "log/1", store_id),
        (1, "log/2", "seal"),
    ] {
        stripes[index].create(name, text.into()).await.unwrap();
    }
    stripes
}

#[tokio::test(start_paused = true)]
async fn stripe_of_another_store_is_refused() {
    let ([a1, a2], [b1, b2]) =
        (create_store_of_release_0_2("1").await, [(); 2].map(|()| create_stripe()));
    for _ in 0..2 {
        open_stripes([&a1, &a2]).await.unwrap();
        open_stripes([&b1, &b2]).await.unwrap();
        for stripes in [[&a1, &b2], [&b1, &a2]] {
            let error = open_stripes(stripes).await.unwrap_err();
            assert!(error.to_string().contains("belong to different stores"), "{error}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn store_of_release_0_2_opens_with_a_full_stripe() {
    for full_index in 0..2 {
        let stripes = create_store_of_release_0_2("1").await;
        stripes[full_index].limit_to_current_size();
        for _ in 0..2 {
            open_stripes(stripes.each_ref()).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_list_of_release_0_2_is_refused_and_changes_no_stripe() {
    let [a1, a2] = create_store_of_release_0_2("1").await;
    let [b1, b2] = create_store_of_release_0_2("2").await;
    let [c1, c2, empty] = [(); 3].map(|()| create_stripe());
    open_stripes([&c1, &c2]).await.unwrap();
    for stripes in [[&a1, &b2], [&c1, &b2], [&a1, &c2], [&empty, &a2]] {
        assert!(matches!(open_stripes(stripes).await, Err(BucketError::Refused(_))));
    }
    for stripes in [[&a1, &a2], [&b1, &b2], [&c1, &c2]] {
        open_stripes(stripes).await.unwrap();
    }
    for (stripe, object_count) in [(a1, 2), (a2, 3), (b1, 2), (b2, 3)] {
        assert_eq!(stripe.list("", "", 10).await.unwrap().len(), object_count);
    }
}

#[tokio::test(start_paused = true)]
async fn stripe_of_release_0_2_without_a_segment_needs_a_list_id() {
    let stripes = create_store_of_release_0_2("1").await;
    stripes[1].delete(&["log/1".into()]).await.unwrap();
    let error = open_stripes(stripes.each_ref()).await.unwrap_err();
    assert!(error.to_string().contains("create an object stripe-list-id"), "{error}");
    for stripe in &stripes {
        stripe.create("stripe-list-id", "chosen by the operator".into()).await.unwrap();
    }
    open_stripes(stripes.each_ref()).await.unwrap();
}
