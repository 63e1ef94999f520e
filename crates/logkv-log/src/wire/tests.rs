//! Framing and authentication, with arbitrary messages and arbitrary bytes.

use std::io;

use bytes::{BufMut, Bytes};
use logkv_runtime::Environment;
use logkv_runtime::testing::TestNetwork;
use logkv_storage::{BucketClient, MemoryBucket};
use proptest::collection::vec;
use proptest::prelude::*;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;

use super::channel::create_channel;
use super::*;
use crate::ClusterSecrets;
use crate::format::{ClaimReference, StoreDescriptor};

fn run_test<T>(test: impl AsyncFnOnce(Environment) -> T) -> T {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime
        .unwrap()
        .block_on(async { test(TestNetwork::new(0).create_host("a").get_environment()).await })
}

/// Returns the number of messages that decode before the error that every input ends with.
async fn count_messages<T: DeserializeOwned>(
    environment: &Environment,
    bytes: &[u8],
) -> (usize, io::Error) {
    let (mut peer, connection) = tokio::io::duplex(bytes.len() + 1);
    peer.write_all(bytes).await.unwrap();
    let ((_, mut receiver), mut count) = (create_channel(environment, Box::new(connection)), 0);
    loop {
        match receiver.receive::<T>().await {
            Ok(_) => count += 1,
            Err(error) => return (count, error),
        }
    }
}

proptest! {
    #[test]
    fn frames_arrive_in_order_through_any_socket_buffer(
        messages in vec((any::<String>(), vec(any::<u8>(), 0..40), any::<bool>()), 0..400),
        buffer_bytes in 1..5000usize,
    ) {
        run_test(async |environment| {
            let (first, second) = tokio::io::duplex(buffer_bytes);
            let (sender, mut open) = create_channel(&environment, Box::new(first));
            open.start_writer(&environment);
            let (_, mut receiver) = create_channel(&environment, Box::new(second));
            for (text, payload, is_shared) in &messages {
                match is_shared {
                    true => sender.cast_message_type().send_frame(&Frame::new(text)),
                    false => sender.cast_message_type().send_with_payload(text, payload.clone().into()),
                }
            }
            for (text, payload, is_shared) in messages {
                let payload = if is_shared { Bytes::new() } else { payload.into() };
                assert_eq!(receiver.receive::<String>().await.unwrap(), (text, payload));
            }
        });
    }

    /// Small bytes are valid tags and lengths, so they reach deep into each message type.
    #[test]
    fn arbitrary_frames_decode_or_fail_without_a_panic(
        bodies in vec(vec(prop_oneof![4 => 0..4u8, 1 => any::<u8>()], 1..200), 1..4),
        trailer in vec(any::<u8>(), 0..20),
    ) {
        let mut bytes = Vec::new();
        for body in &bodies {
            bytes.put_u64_le(body.len() as u64);
            bytes.put_slice(body);
        }
        bytes.extend(trailer);
        run_test(async |environment| {
            let counts = [
                count_messages::<Purpose>(&environment, &bytes).await,
                count_messages::<NodeMessage>(&environment, &bytes).await,
                count_messages::<SequencerMessage>(&environment, &bytes).await,
                count_messages::<FeedMessage>(&environment, &bytes).await,
                count_messages::<WriteHeaders>(&environment, &bytes).await,
                count_messages::<WriteReplies>(&environment, &bytes).await,
                count_messages::<relay::RelayMessage>(&environment, &bytes).await,
            ];
            assert!(counts.iter().all(|(count, _)| *count <= bodies.len()));
        });
    }
}

#[test]
fn oversized_frame_and_silence_are_errors() {
    run_test(async |environment| {
        let (_, error) = count_messages::<u8>(&environment, b"GET / HTTP/1.1\r\n").await;
        assert_eq!(error.to_string(), "frame is over 4096 bytes");
        let (_, error) = count_messages::<u8>(&environment, &[0; 20]).await;
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    });
}

#[test]
fn only_a_peer_of_the_same_store_with_an_accepted_secret_is_accepted() {
    run_test(async |environment| {
        let [bucket, other_bucket] = [(); 2].map(|()| {
            let objects = std::sync::Arc::new(MemoryBucket::new(environment.clone()));
            BucketClient::new(environment.clone(), objects)
        });
        let create_credentials = async |bucket, names: &str| {
            let text = names
                .replace("old", "the-old-cluster-secret")
                .replace("new", "the-new-cluster-secret");
            let store = StoreDescriptor::read_or_create(bucket).await.unwrap();
            Credentials::new(bucket, &store, &ClusterSecrets::parse("secrets", &text).unwrap())
        };
        let mut listener = environment.get_network().listen("").await.unwrap();
        for (client_bucket, client_secrets, server_secrets, is_accepted) in [
            (&bucket, "old", "old,new", true),
            (&bucket, "new,old", "old,new", true),
            (&bucket, "new", "new,old", true),
            (&bucket, "new", "old", false),
            (&bucket, "new,old", "old", false),
            (&bucket, "old", "new,old", false),
            (&other_bucket, "old", "old", false),
        ] {
            let credentials = &create_credentials(client_bucket, client_secrets).await;
            let own = create_credentials(&bucket, server_secrets).await;
            let (client, server) = futures::join!(
                open_connection::<()>(
                    &environment,
                    credentials,
                    "a",
                    Purpose::Heartbeats(ClaimReference::NONE)
                ),
                async { accept_connection(&environment, &own, listener.accept().await?).await },
            );
            assert_eq!((client.is_ok(), server.is_ok()), (is_accepted, is_accepted));
        }
    });
}

#[test]
fn peer_of_another_protocol_version_is_refused_with_the_upgrade_order() {
    // The end of the reply of releases 0.1, 0.2 and 0.3, which repeats the caller's version, and of a later one.
    for (suffix, expected) in [
        (&[][..], "an older release"),
        (&[2], "an older release"),
        (&[logkv_storage::envelope::FormatVersion::NEWEST.0 as u8], "an older release"),
        (&[99, 98, 7], "a newer release"),
    ] {
        run_test(async |environment| {
            let bucket = std::sync::Arc::new(MemoryBucket::new(environment.clone()));
            let bucket = BucketClient::new(environment.clone(), bucket);
            let own = Credentials::new(
                &bucket,
                &StoreDescriptor::read_or_create(&bucket).await.unwrap(),
                &ClusterSecrets::from_seed(1),
            );
            // A nonce of one byte, and a proof.
            let message = [&[1; 1 + 32], suffix].concat();
            let reply = [&(message.len() as u64).to_le_bytes(), &message[..]].concat();
            let mut listener = environment.get_network().listen("").await.unwrap();
            let (opened, _server) = futures::join!(
                open_connection::<()>(
                    &environment,
                    &own,
                    "a",
                    Purpose::Heartbeats(ClaimReference::NONE)
                ),
                async {
                    let mut server = listener.accept().await.unwrap();
                    server.write_all(&reply).await.map(|()| server)
                },
            );
            let message = opened.err().unwrap().to_string();
            assert!(message.contains(expected) && message.contains("Upgrade half"), "{message}");
            assert!(own.has_met_other_release() && environment.list_problems().len() == 1);
            environment.sleep(std::time::Duration::from_secs(4)).await;
            assert!(!own.has_met_other_release() && environment.list_problems().is_empty());
        });
    }
}
