//! The encoding of a [`NodeReport`]. Its last fields are [`Trailing`], so they are sent in every format version.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::NodeReport;
use super::extensible::{Extensible, Trailing};

pub fn serialize<S: Serializer>(report: &NodeReport, serializer: S) -> Result<S::Ok, S::Error> {
    (Extensible(report), report.tail_capacity_bytes, &report.tail_key_bytes, &report.progress)
        .serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<NodeReport, D::Error> {
    let (
        Extensible(report),
        Trailing(tail_capacity_bytes),
        Trailing(tail_key_bytes),
        Trailing(progress),
    ) = Deserialize::deserialize(deserializer)?;
    Ok(NodeReport { tail_capacity_bytes, tail_key_bytes, progress, ..report })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::ShardId;
    use crate::wire::{NodeMessage, ReplicaProgress, extensible};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum EarlierMessage {
        Heartbeat,
        Barrier,
        Report(#[serde(with = "extensible")] Box<NodeReport>),
    }

    #[test]
    fn tail_capacity_is_optional_between_releases() {
        let decode_report = |bytes: &[u8]| match postcard::from_bytes(bytes).unwrap() {
            NodeMessage::Report(report) => report,
            message => panic!("expected a report, got {message:?}"),
        };
        let earlier_report = NodeReport { watch_count: 7, ..NodeReport::default() };
        let report = NodeReport {
            tail_capacity_bytes: Some(1 << 30),
            tail_key_bytes: [(ShardId(3), 1000)].into(),
            progress: [(ShardId(3), ReplicaProgress { is_behind: true, ..<_>::default() })].into(),
            ..earlier_report.clone()
        };
        let bytes = postcard::to_stdvec(&NodeMessage::Report(report.clone())).unwrap();
        assert_eq!(decode_report(&bytes), report);
        let earlier_message = EarlierMessage::Report(earlier_report.clone().into());
        assert_eq!(decode_report(&postcard::to_stdvec(&earlier_message).unwrap()), earlier_report);
        assert_eq!(postcard::from_bytes(&bytes), Ok(earlier_message));
    }
}
