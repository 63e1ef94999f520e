//! A list of stripes belongs to one store.

use std::sync::Arc;

use logkv_runtime::testing::TestNetwork;
use logkv_storage::{Bucket, BucketError, MemoryBucket, StripedBucket};

fn create_stripe() -> Arc<MemoryBucket> {
    Arc::new(MemoryBucket::new(TestNetwork::new(1).create_host("node").get_environment()))
}

async fn open_stripes(stripes: [&Arc<MemoryBucket>; 2]) -> Result<(), BucketError> {
    let stripes = stripes.map(|stripe| stripe.clone() as Arc<dyn Bucket>);
    StripedBucket::new(stripes.into()).list("log/", "", 1).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn stripe_of_another_store_is_refused() {
    let [a1, a2, b1, b2] = [(); 4].map(|()| create_stripe());
    // Release 0.2 created the first store.
    a1.create("store", "stripe 1 of 2".into()).await.unwrap();
    a2.create("store", "stripe 2 of 2".into()).await.unwrap();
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
        let stripes = [create_stripe(), create_stripe()];
        stripes[0].create("store", "stripe 1 of 2".into()).await.unwrap();
        stripes[1].create("store", "stripe 2 of 2".into()).await.unwrap();
        stripes[full_index].limit_to_current_size();
        for _ in 0..2 {
            open_stripes(stripes.each_ref()).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_list_changes_no_stripe_of_release_0_2() {
    let [a1, a2, b1, b2, c1, c2, empty] = [(); 7].map(|()| create_stripe());
    for [first, second] in [[&a1, &a2], [&b1, &b2]] {
        first.create("store", "stripe 1 of 2".into()).await.unwrap();
        second.create("store", "stripe 2 of 2".into()).await.unwrap();
    }
    open_stripes([&c1, &c2]).await.unwrap();
    for stripes in [[&a1, &b2], [&c1, &b2], [&a1, &c2], [&empty, &a2]] {
        drop(open_stripes(stripes).await);
    }
    for stripes in [[&a1, &a2], [&b1, &b2], [&c1, &c2]] {
        open_stripes(stripes).await.unwrap();
    }
    for stripe in [a1, a2, b1, b2] {
        assert_eq!(stripe.list("", "", 10).await.unwrap().len(), 1);
    }
}
