//! The fences, which refuse the transactions of interrupted bulk commands (journal/bulk-fences.md).
//!
//! Invariant: once a fence is added, [`BulkFences::find_prefix`] covers its keys for ever. So the state is bounded
//! only by widening fences, after which a transaction with an old version may be refused once without a need.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use logkv_protocol::limits::{MAX_REQUEST_ID_AGE, MAX_REQUEST_ID_LEAD};
use logkv_protocol::{Tenant, TenantHash, Timestamp, find_common_prefix};
use serde::{Deserialize, Serialize};

/// Only the fences of its own tenant widen a younger one.
const MIN_PREFIX_LIFETIME: Duration = MAX_REQUEST_ID_AGE.saturating_add(MAX_REQUEST_ID_LEAD);
/// For one tenant and writer. Beyond it, the two oldest are merged.
const MAX_FENCES_PER_WRITER: usize = 64;
/// For one tenant, and after [`MIN_PREFIX_LIFETIME`] for the store. Beyond it, the oldest covers its whole tenant.
const MAX_PREFIX_COUNT: usize = 1024;

/// Refuses each transaction with a lower `fence_version` that writes a key under `prefix`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BulkFence {
    /// Tenants with this hash share the fence, unless `writer` names one.
    pub tenant_hash: TenantHash,
    /// Invariant: `writer` may write every key under it, unless it is empty.
    pub prefix: String,
    /// As in a transaction, followed by a space and the tenant's stored name. Release 0.4 omits the name, and
    /// decodes no further field. A widened fence has neither.
    pub writer: String,
}

impl BulkFence {
    /// Creates a fence that affects only the stored `tenant`: no other name with its hash, and no other incarnation.
    pub fn new(tenant: Tenant<'_>, prefix: String, writer: &str) -> Self {
        Self { tenant_hash: tenant.hash, prefix, writer: format!("{writer} {}", tenant.name) }
    }

    fn find_tenant_name(&self) -> Option<&str> {
        self.writer.rsplit_once(' ').map(|(_, name)| name)
    }

    /// Returns whether it applies to every key of every tenant to which `other` does. Their hashes are equal.
    fn covers_fence(&self, other: &Self) -> bool {
        other.prefix.starts_with(&self.prefix)
            && self.find_tenant_name().is_none_or(|name| other.find_tenant_name() == Some(name))
    }
}

/// Those of the tenants with one hash. Invariant: no fence has a newer one that covers it.
#[derive(Clone, Debug, Default)]
struct TenantFences {
    by_version: BTreeMap<Timestamp, BulkFence>,
    /// Of the fences that name no tenant.
    shared_intervals: Intervals,
    /// Of those and the fences with each name.
    named_intervals: BTreeMap<String, Intervals>,
}

impl TenantFences {
    fn get_intervals(&self, name: &str) -> &Intervals {
        self.named_intervals.get(name).unwrap_or(&self.shared_intervals)
    }

    fn raise_version(&mut self, fence: &BulkFence, version: Timestamp) {
        let Self { shared_intervals, named_intervals, .. } = self;
        let raise = |intervals: &mut Intervals| intervals.raise_version(&fence.prefix, version);
        match fence.find_tenant_name() {
            Some(name) => raise(
                named_intervals.entry(name.into()).or_insert_with(|| shared_intervals.clone()),
            ),
            None => {
                named_intervals.values_mut().chain([&mut *shared_intervals]).for_each(raise);
                named_intervals.retain(|_, intervals| intervals != shared_intervals);
            }
        }
    }
}

/// The newest version that covers the keys from each entry up to the next, or 0. So a key costs one search,
/// whatever the prefixes are. Invariant: adjacent entries differ.
#[derive(Clone, Debug, Default, PartialEq)]
struct Intervals(BTreeMap<Vec<u8>, Timestamp>);

impl Intervals {
    fn find_version(&self, key: &[u8]) -> Timestamp {
        let mut earlier = self.0.range::<[u8], _>((Unbounded, Included(key)));
        earlier.next_back().map(|(_, version)| *version).unwrap_or_default()
    }

    /// Raises the version of the keys under `prefix` to at least `version`.
    fn raise_version(&mut self, prefix: &str, version: Timestamp) {
        // UTF-8 has no such byte.
        let (start, end) = (prefix.as_bytes().to_vec(), [prefix.as_bytes(), &[u8::MAX]].concat());
        for bound in [&start, &end] {
            self.0.insert(bound.clone(), self.find_version(bound));
        }
        self.0.range_mut(start..end).for_each(|(_, other)| *other = version.max(*other));
        let mut previous = Timestamp::default();
        self.0.retain(|_, version| std::mem::replace(&mut previous, *version) != *version);
    }
}

/// Each fence with its version, which is the time of its proposal. It is stored in the order of the versions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "FenceList", into = "FenceList")]
pub struct BulkFences {
    tenants: OrdMap<TenantHash, Arc<TenantFences>>,
    /// The fences whose prefix is not empty.
    prefix_versions: OrdMap<Timestamp, TenantHash>,
    last_version: Timestamp,
}

type FenceList = Vec<(Timestamp, BulkFence)>;

impl TryFrom<FenceList> for BulkFences {
    type Error = String;

    fn try_from(list: FenceList) -> Result<Self, String> {
        let mut fences = Self::default();
        list.iter().try_for_each(|(version, fence)| fences.add_fence(*version, fence))?;
        Ok(fences)
    }
}

impl From<BulkFences> for FenceList {
    fn from(fences: BulkFences) -> Self {
        let tenants = fences.tenants.values();
        let mut list: Self = tenants.flat_map(|tenant| tenant.by_version.clone()).collect();
        list.sort_unstable_by_key(|(version, _)| *version);
        list
    }
}

impl PartialEq for BulkFences {
    fn eq(&self, other: &Self) -> bool {
        FenceList::from(self.clone()) == FenceList::from(other.clone())
    }
}

impl BulkFences {
    /// Returns the version of the newest fence.
    pub fn get_last_version(&self) -> Timestamp {
        self.last_version
    }

    /// Returns the prefix of a fence of the tenant above `version` that covers one of `keys`.
    pub fn find_prefix<'a>(
        &self,
        tenant: Tenant<'_>,
        version: Timestamp,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> Option<&str> {
        let fences = self.tenants.get(&tenant.hash)?;
        fences.by_version.last_key_value().filter(|(newest, _)| **newest > version)?;
        let intervals = fences.get_intervals(tenant.name);
        let newer_version =
            keys.map(|key| intervals.find_version(key)).find(|other| *other > version)?;
        Some(&fences.by_version[&newer_version].prefix)
    }

    /// Appends `fence` with `version`.
    pub fn add_fence(&mut self, version: Timestamp, fence: &BulkFence) -> Result<(), String> {
        if version <= self.last_version {
            return Err(format!("fence version {version} is not above {}", self.last_version));
        }
        self.insert_fence(version, fence.clone());
        let fences = &self.tenants[&fence.tenant_hash].by_version;
        let of_writer =
            Vec::from_iter(fences.iter().filter(|(_, each)| each.writer == fence.writer));
        if of_writer.len() > MAX_FENCES_PER_WRITER {
            let [(_, oldest), (&next_version, next)] = [of_writer[0], of_writer[1]];
            let prefix = find_common_prefix(&oldest.prefix, &next.prefix).to_owned();
            self.insert_fence(next_version, BulkFence { prefix, ..fence.clone() });
        } else if fences.len() > MAX_PREFIX_COUNT {
            let next_version = *fences.keys().nth(1).expect("the limit is positive");
            self.widen_fence(next_version, fence.tenant_hash);
        }
        Ok(())
    }

    /// Removes the prefixes that are too many at `commit_time`, and those that expire with the log below `floor_time`.
    pub fn expire_prefixes(&mut self, commit_time: Timestamp, floor_time: Timestamp) {
        while let Some(&(version, tenant_hash)) = self.prefix_versions.get_min()
            && version < commit_time - MIN_PREFIX_LIFETIME
            && (version <= floor_time || self.prefix_versions.len() > MAX_PREFIX_COUNT)
        {
            self.widen_fence(version, tenant_hash);
        }
    }

    /// Replaces the tenant's fences up to `version` by one of all its keys.
    fn widen_fence(&mut self, version: Timestamp, tenant_hash: TenantHash) {
        let (prefix, writer) = Default::default();
        self.insert_fence(version, BulkFence { tenant_hash, prefix, writer });
    }

    /// Inserts `fence`, and removes those up to `version` that it covers.
    fn insert_fence(&mut self, version: Timestamp, fence: BulkFence) {
        let tenant = Arc::make_mut(self.tenants.entry(fence.tenant_hash).or_default());
        let is_covered = |_: &_, other: &mut BulkFence| fence.covers_fence(other);
        for (other_version, _) in tenant.by_version.extract_if(..=version, is_covered) {
            self.prefix_versions.remove(&other_version);
        }
        if !fence.prefix.is_empty() {
            self.prefix_versions.insert(version, fence.tenant_hash);
        }
        tenant.raise_version(&fence, version);
        tenant.by_version.insert(version, fence);
        self.last_version = self.last_version.max(version);
    }
}

#[cfg(test)]
mod tests {
    use logkv_storage::envelope::{decode_message_pack, encode_message_pack};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const TENANT: TenantHash = TenantHash(1);

    impl BulkFences {
        fn add(&mut self, version: u64, tenant_hash: TenantHash, prefix: &str, writer: &str) {
            let fence = BulkFence { tenant_hash, prefix: prefix.into(), writer: writer.into() };
            self.add_fence(Timestamp(version), &fence).unwrap();
        }

        fn is_fenced(&self, tenant_hash: TenantHash, key: &str, version: u64) -> bool {
            let tenant = Tenant { hash: tenant_hash, name: "acme" };
            self.find_prefix(tenant, Timestamp(version), [key.as_bytes()].into_iter()).is_some()
        }

        fn count_fences(&self) -> usize {
            FenceList::from(self.clone()).len()
        }
    }

    #[test]
    fn fences_are_bounded_and_cover_their_prefixes_but_no_other_writers() {
        let mut fences = BulkFences::default();
        let get_writer = |serial: u64| ["a", "b"][serial as usize % 2];
        let get_prefix = |serial| format!("{}/{serial}/", get_writer(serial));
        for serial in 1..=1000 {
            fences.add(serial, TENANT, &get_prefix(serial), get_writer(serial));
        }
        assert_eq!(fences.count_fences(), 2 * MAX_FENCES_PER_WRITER);
        assert!((1..=1000).all(|serial| fences.is_fenced(TENANT, &get_prefix(serial), serial - 1)));
        assert!(!fences.is_fenced(TENANT, &get_prefix(990), 990));
        assert!(!fences.is_fenced(TENANT, "c/", 0) && !fences.is_fenced(TenantHash(2), "a/2/", 0));
    }

    #[test]
    fn fence_keeps_its_prefix_until_the_floor_and_its_version_for_ever() {
        let (mut fences, later) = (BulkFences::default(), Timestamp(1) + 100 * MIN_PREFIX_LIFETIME);
        fences.add(10, TENANT, "a/", "writer");
        fences.expire_prefixes(Timestamp(10) + MIN_PREFIX_LIFETIME, Timestamp(10));
        fences.expire_prefixes(later, Timestamp(9));
        assert!(fences.is_fenced(TENANT, "a/1", 9) && !fences.is_fenced(TENANT, "b/1", 9));
        fences.expire_prefixes(later, Timestamp(10));
        assert!(fences.is_fenced(TENANT, "a/1", 9) && !fences.is_fenced(TENANT, "a/1", 10));
        assert!(!fences.is_fenced(TenantHash(2), "a/1", 9));
        assert_eq!(FenceList::from(fences)[0].1.prefix, "");
    }

    #[test]
    fn prefixes_of_many_writers_and_of_many_tenants_are_bounded() {
        let (mut fences, serials) = (BulkFences::default(), 1..=3 * MAX_PREFIX_COUNT as u64);
        for serial in serials.clone() {
            fences.add(serial, TenantHash(serial % 2), &format!("{serial}/"), &serial.to_string());
        }
        assert_eq!(fences.count_fences(), 2 * MAX_PREFIX_COUNT);
        fences.expire_prefixes(Timestamp(1) + 2 * MIN_PREFIX_LIFETIME, Timestamp(0));
        assert_eq!(fences.count_fences(), MAX_PREFIX_COUNT + 2);
        for serial in serials {
            assert!(fences.is_fenced(TenantHash(serial % 2), &format!("{serial}/"), serial - 1));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 32, ..<_>::default() })]

        #[test]
        fn fence_applies_to_the_tenant_that_it_names_or_else_to_all_with_its_hash(
            steps in prop::collection::vec(("[a-e]{3,5}|[a-e]{2}", "x( acme| other)?", 0..400u64), 400),
        ) {
            let mut fences = BulkFences::default();
            for (version, (prefix, writer, floor)) in (1..).zip(&steps) {
                // Only a widened fence can cover these keys for the wrong tenant.
                fences.add(version, TENANT, &format!("{writer}/{prefix}"), writer);
                fences.expire_prefixes(Timestamp(u64::MAX), Timestamp(floor / 8));
            }
            let decoded: BulkFences = decode_message_pack(&encode_message_pack(&fences)).unwrap();
            for (version, (prefix, writer, _)) in (0..).zip(&steps) {
                let key = format!("{writer}/{prefix}");
                for each in [&fences, &decoded] {
                    let is_fenced = each.is_fenced(TENANT, &key, version);
                    prop_assert!(is_fenced == (writer != "x other") || is_fenced && version < 50);
                }
            }
        }

        #[test]
        fn every_fence_stays_covered_through_merges_expiry_and_encoding(
            steps in prop::collection::vec(("[a-eé]{3,5}|[a-e]{2}", "[xy]", 0..400u64), 400),
        ) {
            let mut fences = BulkFences::default();
            for (version, (prefix, writer, floor)) in (1..).zip(&steps) {
                fences.add(version, TENANT, prefix, writer);
                fences.expire_prefixes(Timestamp(u64::MAX), Timestamp(floor / 8));
            }
            let decoded: BulkFences = decode_message_pack(&encode_message_pack(&fences)).unwrap();
            prop_assert_eq!(&decoded, &fences);
            prop_assert_eq!(decoded.get_last_version(), Timestamp(400));
            let tenant = &fences.tenants[&TENANT];
            prop_assert!(tenant.shared_intervals.0.len() <= 2 * tenant.by_version.len());
            for (version, (prefix, ..)) in (0..).zip(&steps) {
                let newest = tenant.by_version.iter().rfind(|(_, fence)| prefix.starts_with(&fence.prefix));
                prop_assert_eq!(tenant.shared_intervals.find_version(prefix.as_bytes()), *newest.unwrap().0);
                prop_assert!([&fences, &decoded].iter().all(|each| each.is_fenced(TENANT, prefix, version)));
            }
        }
    }
}
