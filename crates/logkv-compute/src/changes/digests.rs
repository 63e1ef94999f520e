//! The digests of replays, and the keys that sign them (journal/digests.md).

use std::sync::Weak;
use std::time::Duration;

use futures::StreamExt;
use logkv_log::ClusterSecrets;
use logkv_protocol::digest::{HashChain, PublicKey, SigningKey, verify_digest};
use logkv_protocol::{Error, KeySelector, Result, v1};
use logkv_runtime::{Backoff, Environment};

use super::encoding::EncodedBatch;
use super::replay::BatchStream;
use super::topics::Topic;
use crate::Session;
use crate::access::tokens::Principal;
use crate::node::RunningNode;

/// Has a key for each public key that a rotation has involved. No client can name it.
const KEY_TENANT: &str = "_public_keys";
const RECORD_BACKOFF: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(10));

/// One key for each cluster secret. The first signs.
pub(crate) struct DigestKeys {
    signing_key: SigningKey,
    public_keys: Vec<PublicKey>,
}

impl DigestKeys {
    pub fn new(secrets: &ClusterSecrets, store_id: u128) -> Self {
        let seeds = secrets.derive_keys("logkv digest signature", store_id);
        let public_keys = seeds.iter().map(|seed| SigningKey::from_seed(seed).get_public_key());
        Self { signing_key: SigningKey::from_seed(&seeds[0]), public_keys: public_keys.collect() }
    }
}

/// Adds to each of `batches` the digest of the replay up to it.
pub(super) fn add_digests(
    session: &Session,
    topic: &Topic,
    options: v1::DigestOptions,
    batches: BatchStream,
) -> Result<BatchStream> {
    let KeySelector::Prefix(prefix) = &topic.selector else {
        return Err(Error::invalid_argument(
            "a digest has a key as its selector; expected a prefix",
        ));
    };
    let (state, tenant) = (session.get_state().clone(), topic.get_tenant().to_string());
    let (mut chain, mut is_first) = (HashChain::default(), true);
    let mut range = v1::Digest { tenant, prefix: prefix.clone(), ..Default::default() };
    if let Some(previous) = &options.previous {
        chain = verify_digest(previous, &state.digest_keys.public_keys)?;
    }
    let add_digest = move |batch: Result<EncodedBatch>| {
        let batch = batch?;
        range.through_txid = batch.resume_txid.0;
        if std::mem::take(&mut is_first) {
            range.after_txid = find_start(&range, options.previous.as_deref())?;
        }
        let transactions = batch.clone().decode_batch().transactions;
        transactions.iter().for_each(|transaction| chain.add_transaction(transaction));
        let digest = Some(Box::new(state.digest_keys.signing_key.sign_digest(&range, chain)));
        Ok(EncodedBatch { digest, ..batch })
    };
    Ok(batches.map(add_digest).boxed())
}

/// Returns the `after_txid` of the digests of a replay that starts at the `through_txid` of `range`.
fn find_start(range: &v1::Digest, previous: Option<&v1::Digest>) -> Result<u64> {
    let describe_end = |v1::Digest { tenant, prefix, through_txid, .. }: &v1::Digest| {
        format!("txid {through_txid} of tenant {tenant} with prefix {prefix:?}")
    };
    match previous {
        None => Ok(range.through_txid),
        Some(previous) if describe_end(previous) == describe_end(range) => Ok(previous.after_txid),
        Some(previous) => Err(Error::invalid_argument(format!(
            "the previous digest ends at {}; expected {}",
            describe_end(previous),
            describe_end(range)
        ))),
    }
}

impl Session {
    /// Lists the key that this node signs with, and then those of its other and of earlier secrets.
    pub async fn list_public_keys(
        &self,
        _: v1::ListPublicKeysRequest,
    ) -> Result<v1::ListPublicKeysResponse> {
        self.check_token()?;
        let mut keys = self.get_state().digest_keys.public_keys.clone();
        for key in self.open_catalog().read_recorded_keys().await? {
            keys.extend((!keys.contains(&key)).then_some(key));
        }
        Ok(v1::ListPublicKeysResponse {
            keys: keys.into_iter().map(PublicKey::to_message).collect(),
        })
    }

    async fn read_recorded_keys(&self) -> Result<Vec<PublicKey>> {
        let (mut keys, mut cursor) = (Vec::new(), String::new());
        loop {
            let request =
                v1::ScanRequest { tenant: KEY_TENANT.into(), cursor, ..Default::default() };
            let page = self.scan(request).await?;
            for entry in page.items {
                keys.push(PublicKey::parse(&entry.key)?);
            }
            cursor = page.next_cursor;
            if cursor.is_empty() {
                return Ok(keys);
            }
        }
    }

    async fn write_missing_keys(&self) -> Result<()> {
        let recorded_keys = self.read_recorded_keys().await?;
        let keys = self.get_state().digest_keys.public_keys.iter();
        let missing_keys = keys.filter(|key| !recorded_keys.contains(key));
        let mutations = Vec::from_iter(
            missing_keys.map(|key| v1::Mutation::put(key.to_message().public_key, "")),
        );
        if !mutations.is_empty() {
            let tenant = KEY_TENANT.into();
            self.transact(v1::TransactRequest { tenant, mutations, ..Default::default() }).await?;
        }
        Ok(())
    }
}

/// Records the keys of a node that has several secrets, as each has during a rotation.
pub(crate) async fn record_public_keys(environment: Environment, node: Weak<RunningNode>) {
    let mut backoff = RECORD_BACKOFF;
    loop {
        backoff.wait_for_delay(&environment).await;
        let Some(node) = node.upgrade().filter(|node| node.state.digest_keys.public_keys.len() > 1)
        else {
            return;
        };
        if node.state.log.is_connected()
            && let Ok(session) = Session::open(node, Principal::Internal)
            && session.write_missing_keys().await.is_ok()
        {
            return;
        }
    }
}
