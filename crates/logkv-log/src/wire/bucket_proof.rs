//! Proof that a sequencer uses this process's bucket, and not a copy of it.
//!
//! A copy may have the same objects and the same cluster secret, and its newest claim names the
//! original's sequencer. Only a new change tells them apart. So in its first handshake a process creates
//! an object, which the sequencer must find. If the process cannot create it, the two exchange these roles. If
//! neither can, the process deletes a [`SpareObject`], which the sequencer must then lack.
//!
//! Addresses that it learns afterwards need no test, because it follows only the claims in its own bucket.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::Instant;
use logkv_storage::{BucketClient, BucketError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::epoch_objects::{EpochObjects, SpareObject};
use super::{Receiver, Sender};
use crate::format::EpochClaim;

/// Allows for a PUT and a HEAD on a slow bucket.
pub(super) const TEST_TIMEOUT: Duration = Duration::from_secs(30);
const LATE_UPLOAD_TIMEOUT: Duration = Duration::from_secs(3);
/// Several times the interval at which a process repeats a failed handshake.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);

/// Whether the address has passed. It is locked during a test, so that concurrent handshakes share one.
type AddressState = Arc<tokio::sync::Mutex<bool>>;

#[derive(Serialize, Deserialize)]
enum TestMessage {
    /// The sender has created this object.
    Object(u128),
    /// The sender's PUT has failed.
    NoObject,
    /// Ends the test, with whether the buckets are the same.
    Verdict(bool),
    /// From the client, once both PUTs have failed. Release 0.4 closes the connection.
    SpareObjectRequest,
    /// The object that the client must delete.
    SpareObject(SpareObject),
    /// The client's DELETE has succeeded.
    Deletion,
}

pub(super) struct BucketTests {
    bucket: BucketClient,
    state: Mutex<TestState>,
    epoch_objects: Arc<EpochObjects>,
}

#[derive(Default)]
struct TestState {
    has_passed: bool,
    last_failure: Option<Instant>,
    /// Known since before any test passed, and so possibly the original's.
    untested_addresses: BTreeMap<String, AddressState>,
}

/// Dropping it deletes the object.
struct TestObject {
    id: u128,
    bucket: BucketClient,
}

impl Drop for TestObject {
    fn drop(&mut self) {
        let (bucket, names) = (self.bucket.clone(), [get_object_name(self.id)]);
        // After an error, its one byte remains.
        self.bucket.get_environment().spawn(async move {
            drop(bucket.delete(&names).await);
            // A hedged or cancelled PUT may land after the first deletion.
            bucket.get_environment().sleep(LATE_UPLOAD_TIMEOUT).await;
            drop(bucket.delete(&names).await);
        });
    }
}

fn get_object_name(id: u128) -> String {
    format!("checkpoints/probes/handshake-{id:032x}")
}

fn require_same_bucket(is_same: bool) -> io::Result<()> {
    let message = "the peer uses a clone of this process's bucket";
    is_same.then_some(()).ok_or_else(|| io::Error::new(io::ErrorKind::PermissionDenied, message))
}

fn report_verdict(is_same: bool, sender: &Sender<TestMessage>) {
    if !is_same {
        tracing::warn!("refusing a process that uses a clone of this bucket");
    }
    sender.send(&TestMessage::Verdict(is_same));
}

fn create_unexpected_message_error() -> io::Error {
    io::Error::other("unexpected message in the test of the bucket")
}

impl BucketTests {
    pub fn new(bucket: &BucketClient, epoch_objects: Arc<EpochObjects>) -> Self {
        // Its requests wait for no transfer of segments or headers.
        let probe_bucket = bucket.get_probe_bucket().clone();
        let bucket = BucketClient::new(bucket.get_environment().clone(), probe_bucket);
        Self { bucket, state: Mutex::default(), epoch_objects }
    }

    /// Returns the state of `address`, if the sequencer there must pass a test.
    pub fn register_address(&self, address: &str) -> Option<AddressState> {
        let mut state = self.state.lock();
        match state.has_passed {
            true => state.untested_addresses.get(address).cloned(),
            false => Some(state.untested_addresses.entry(address.into()).or_default().clone()),
        }
    }

    pub fn record_failure(&self) {
        self.state.lock().last_failure = Some(self.bucket.get_environment().get_instant());
    }

    /// Returns whether a test of a server is running, or has failed within [`FAILURE_TIMEOUT`].
    pub fn has_recent_test(&self) -> bool {
        let (state, now) = (self.state.lock(), self.bucket.get_environment().get_instant());
        state.last_failure.is_some_and(|failure| now - failure < FAILURE_TIMEOUT)
            || state.untested_addresses.values().any(|address| address.try_lock().is_err())
    }

    /// Runs the client's side of the test of the sequencer at `address`.
    pub async fn test_server(
        &self,
        address: &str,
        address_state: AddressState,
        sender: &Sender<()>,
        receiver: &mut Receiver,
    ) -> io::Result<()> {
        let (sender, mut has_passed) = (sender.cast_message_type(), address_state.lock().await);
        if *has_passed {
            sender.send(&TestMessage::Verdict(true));
            return Ok(());
        }
        let _object = self.offer_object(&sender).await;
        let is_same = match receiver.receive().await?.0 {
            TestMessage::Verdict(is_same) => is_same,
            TestMessage::Object(id) => self.send_verdict(id, &sender).await?,
            TestMessage::NoObject => self.delete_spare_object(&sender, receiver).await?,
            _ => return Err(create_unexpected_message_error()),
        };
        require_same_bucket(is_same)?;
        *has_passed = true;
        let mut state = self.state.lock();
        state.has_passed = true;
        state.untested_addresses.remove(address);
        Ok(())
    }

    /// Runs the server's side.
    pub async fn answer_test(
        &self,
        sender: &Sender<()>,
        receiver: &mut Receiver,
    ) -> io::Result<()> {
        let (sender, mut _object) = (sender.cast_message_type(), None);
        loop {
            match receiver.receive().await?.0 {
                TestMessage::Object(id) if self.send_verdict(id, &sender).await? => return Ok(()),
                // The client closes the connection once it has the verdict.
                TestMessage::Object(_) => {}
                TestMessage::NoObject => _object = self.offer_object(&sender).await,
                TestMessage::Verdict(is_same) => return require_same_bucket(is_same),
                TestMessage::SpareObjectRequest => {
                    if self.verify_deletion(&sender, receiver).await? {
                        return Ok(());
                    }
                }
                _ => return Err(create_unexpected_message_error()),
            }
        }
    }

    /// Runs the client's side of the test with a spare object, and returns the verdict.
    async fn delete_spare_object(
        &self,
        sender: &Sender<TestMessage>,
        receiver: &mut Receiver,
    ) -> io::Result<bool> {
        // A process whose deletions fail would spend a spare object in each attempt.
        self.bucket.delete(&[get_object_name(0)]).await.map_err(io::Error::other)?;
        sender.send(&TestMessage::SpareObjectRequest);
        let TestMessage::SpareObject(object) = receiver.receive().await?.0 else {
            return Err(create_unexpected_message_error());
        };
        self.bucket.delete(&[object.get_object_name()]).await.map_err(io::Error::other)?;
        sender.send(&TestMessage::Deletion);
        match receiver.receive().await?.0 {
            TestMessage::Verdict(is_same) => Ok(is_same),
            _ => Err(create_unexpected_message_error()),
        }
    }

    /// Has the client delete a spare object. Tells it, and returns, whether this process's bucket has lost that.
    async fn verify_deletion(
        &self,
        sender: &Sender<TestMessage>,
        receiver: &mut Receiver,
    ) -> io::Result<bool> {
        let spare_objects = &self.epoch_objects.spare_objects;
        let object = spare_objects.lock().pop();
        let object = object.ok_or_else(|| io::Error::other("no spare object remains"))?;
        let name = object.get_object_name();
        match self.bucket.head(&name).await {
            Ok(_) => sender.send(&TestMessage::SpareObject(object)),
            Err(error) => {
                spare_objects
                    .lock()
                    .extend((!matches!(error, BucketError::NotFound(_))).then_some(object));
                return Err(io::Error::other(error));
            }
        }
        // After an error the client's DELETE may still arrive, so the object is not used again.
        let TestMessage::Deletion = receiver.receive().await?.0 else {
            return Err(create_unexpected_message_error());
        };
        let is_same = !self.bucket.has_object(&name).await.map_err(io::Error::other)?;
        let next_claim_name = EpochClaim::get_object_name(object.epoch.get_next());
        if !is_same {
            spare_objects.lock().push(object);
        } else if self.bucket.has_object(&next_claim_name).await.map_err(io::Error::other)? {
            return Err(io::Error::other("a successor may have deleted the spare object"));
        }
        report_verdict(is_same, sender);
        Ok(is_same)
    }

    async fn offer_object(&self, sender: &Sender<TestMessage>) -> Option<TestObject> {
        let id = self.bucket.get_environment().get_random_u128();
        let object = TestObject { id, bucket: self.bucket.clone() };
        match self.bucket.create(&get_object_name(id), "1".into()).await {
            Ok(_) => sender.send(&TestMessage::Object(id)),
            Err(error) => {
                tracing::warn!(%error, "cannot create the object of a handshake");
                sender.send(&TestMessage::NoObject);
                return None;
            }
        }
        Some(object)
    }

    /// Tells the peer, and returns, whether this process's bucket has the object with `id`.
    async fn send_verdict(&self, id: u128, sender: &Sender<TestMessage>) -> io::Result<bool> {
        let is_same =
            self.bucket.has_object(&get_object_name(id)).await.map_err(io::Error::other)?;
        report_verdict(is_same, sender);
        Ok(is_same)
    }
}
