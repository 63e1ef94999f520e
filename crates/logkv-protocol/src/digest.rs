//! Signed digests of a tenant's history. docs/digests.md specifies both encodings, which never change.
//!
//! The hash is a chain with one link for each transaction. So the digest of a range's first part is all the state
//! that any node needs to continue it, and its signature shows that a node has computed that state.

use aws_lc_rs::digest::{Context, SHA256};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use crate::{Error, Result, v1};

const SIGNATURE_CONTEXT: &[u8] = b"logkv-digest-1";
const KEY_ID_DIGITS: usize = 16;

/// The hash of a sequence of transactions. The default is that of none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HashChain {
    hash: [u8; 32],
    /// The length of the sequence.
    pub transaction_count: u64,
}

fn write_sized(write: &mut impl FnMut(&[u8]), bytes: &[u8]) {
    write(&(bytes.len() as u32).to_be_bytes());
    write(bytes);
}

fn decode_hex<const SIZE: usize>(name: &str, text: &str) -> Result<[u8; SIZE]> {
    let mut bytes = [0; SIZE];
    hex::decode_to_slice(text.trim(), &mut bytes).map(|()| bytes).map_err(|_| {
        let (excerpt, digit_count) = (&text[..text.floor_char_boundary(160)], 2 * SIZE);
        Error::invalid_argument(format!(
            "{name} is {excerpt:?}; expected {digit_count} hexadecimal digits"
        ))
    })
}

impl HashChain {
    /// Returns the state that `digest` has signed.
    pub fn from_digest(digest: &v1::Digest) -> Result<Self> {
        let hash = decode_hex("sha256", &digest.sha256)?;
        Ok(Self { hash, transaction_count: digest.transaction_count })
    }

    /// Appends `transaction`.
    pub fn add_transaction(&mut self, transaction: &v1::Transaction) {
        let mut context = Context::new(&SHA256);
        let write = &mut |bytes: &[u8]| context.update(bytes);
        write(&self.hash);
        write(&transaction.txid.to_be_bytes());
        write(&transaction.commit_time_us.to_be_bytes());
        write(&transaction.request_id);
        write_sized(write, transaction.writer.as_bytes());
        for change in &transaction.changes {
            write_sized(write, change.key.as_bytes());
            write(&[change.value.is_some().into()]);
            write_sized(write, change.value());
            write(&change.ttl_ms().to_be_bytes());
        }
        self.hash.copy_from_slice(context.finish().as_ref());
        self.transaction_count += 1;
    }

    /// Returns the hash in hexadecimal.
    pub fn format_hash(&self) -> String {
        hex::encode(self.hash)
    }
}

fn encode_statement(digest: &v1::Digest, chain: HashChain) -> Vec<u8> {
    let mut statement = SIGNATURE_CONTEXT.to_vec();
    let write = &mut |bytes: &[u8]| statement.extend_from_slice(bytes);
    write_sized(write, digest.tenant.as_bytes());
    write_sized(write, digest.prefix.as_bytes());
    for number in [digest.after_txid, digest.through_txid, chain.transaction_count] {
        write(&number.to_be_bytes());
    }
    write(&chain.hash);
    statement
}

/// An Ed25519 key that verifies digests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey([u8; 32]);

impl PublicKey {
    /// Parses 64 hexadecimal digits.
    pub fn parse(text: &str) -> Result<Self> {
        decode_hex("the public key", text).map(Self)
    }

    /// Returns the key and its ID, as the interfaces show them.
    pub fn to_message(self) -> v1::PublicKey {
        let public_key = hex::encode(self.0);
        v1::PublicKey { key_id: public_key[..KEY_ID_DIGITS].into(), public_key }
    }
}

/// Returns the chain of `digest`, if one of `keys` has signed it.
pub fn verify_digest(digest: &v1::Digest, keys: &[PublicKey]) -> Result<HashChain> {
    let (chain, id) = (HashChain::from_digest(digest)?, &digest.key_id);
    let signature: [u8; 64] = decode_hex("signature", &digest.signature)?;
    let Some(key) = keys.iter().find(|key| key.to_message().key_id == *id) else {
        let ids = Vec::from_iter(keys.iter().map(|key| key.to_message().key_id)).join(" or ");
        return Err(Error::invalid_argument(format!(
            "the digest has key_id {id:.40}; expected {ids}"
        )));
    };
    let outcome = UnparsedPublicKey::new(&ED25519, key.0)
        .verify(&encode_statement(digest, chain), &signature);
    outcome.map(|()| chain).map_err(|_| {
        Error::invalid_argument(format!("the digest's signature is not valid for key {id}"))
    })
}

/// The private key of one cluster secret.
pub struct SigningKey(Ed25519KeyPair);

impl SigningKey {
    /// Returns the same key for the same `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    /// Returns the key that verifies its signatures.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes"))
    }

    /// Returns the digest with the tenant, the prefix and the txids of `range`, and the transactions of `chain`.
    pub fn sign_digest(&self, range: &v1::Digest, chain: HashChain) -> v1::Digest {
        v1::Digest {
            transaction_count: chain.transaction_count,
            sha256: chain.format_hash(),
            key_id: self.get_public_key().to_message().key_id,
            signature: hex::encode(self.0.sign(&encode_statement(range, chain))),
            ..range.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_covers_every_field() {
        let (key, mut chain) = (SigningKey::from_seed(&[7; 32]), HashChain::default());
        chain.add_transaction(&v1::Transaction::default());
        let range = v1::Digest { tenant: "ab".into(), through_txid: 9, ..Default::default() };
        let (digest, keys) = (key.sign_digest(&range, chain), [key.get_public_key()]);
        assert_eq!(verify_digest(&digest, &keys), Ok(chain));
        let edits: [fn(&mut v1::Digest); 8] = [
            |digest| (digest.tenant, digest.prefix) = ("a".into(), "b".into()),
            |digest| digest.prefix.push('a'),
            |digest| digest.after_txid += 1,
            |digest| digest.through_txid += 1,
            |digest| digest.transaction_count += 1,
            |digest| digest.sha256 = HashChain::default().format_hash(),
            |digest| digest.key_id.clear(),
            |digest| digest.signature = "00".repeat(64),
        ];
        for edit_digest in edits {
            let mut edited = digest.clone();
            edit_digest(&mut edited);
            assert!(verify_digest(&edited, &keys).is_err(), "{edited:?}");
        }
    }
}
