//! The sequencer's replies to some writes.

use logkv_protocol::v1::ExceededLimit;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::extensible::{self, Trailing};
use super::{WriteOutcome, WriteReply};

/// The replies, followed by each error's `exceeded_limit` with the index of its reply. Release 0.5 would refuse
/// an error with that field.
#[derive(Debug)]
pub struct WriteReplies(pub Vec<WriteReply>);

#[derive(Serialize, Deserialize)]
struct IndexedLimit(usize, #[serde(with = "extensible::protobuf")] ExceededLimit);

impl Serialize for WriteReplies {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let limits = self.0.iter().enumerate().filter_map(|(index, (_, outcome))| match outcome {
            WriteOutcome::Failed(error) => Some(IndexedLimit(index, error.exceeded_limit?)),
            _ => None,
        });
        (&self.0, Vec::from_iter(limits)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for WriteReplies {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut replies, Trailing(limits)): (Vec<WriteReply>, Trailing<Vec<IndexedLimit>>) =
            Deserialize::deserialize(deserializer)?;
        for IndexedLimit(index, limit) in limits {
            let Some((_, WriteOutcome::Failed(error))) = replies.get_mut(index) else {
                return Err(serde::de::Error::custom(format!("reply {index} has no error")));
            };
            error.exceeded_limit = Some(limit);
        }
        Ok(Self(replies))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use logkv_protocol::Error;

    use super::*;

    #[test]
    fn exceeded_limits_are_optional_between_releases() {
        let create_replies = |errors: [Error; 2]| {
            let outcomes = errors.map(WriteOutcome::Failed);
            Vec::from_iter((0..).zip([WriteOutcome::StaleSnapshot].into_iter().chain(outcomes)))
        };
        let mut errors = [
            Error::quota_exceeded("acme", 900, 7),
            Error::write_rate_exceeded("acme", 0, Duration::ZERO),
        ];
        let replies = create_replies(errors.clone());
        errors.iter_mut().for_each(|error| error.exceeded_limit = None);
        let earlier_replies = create_replies(errors);
        let decode_replies = |bytes: &[u8]| postcard::from_bytes::<WriteReplies>(bytes).unwrap().0;
        let bytes = postcard::to_stdvec(&WriteReplies(replies.clone())).unwrap();
        assert_eq!(decode_replies(&bytes), replies);
        let earlier_bytes = postcard::to_stdvec(&earlier_replies).unwrap();
        assert_eq!(decode_replies(&earlier_bytes), earlier_replies);
        assert!(bytes.starts_with(&earlier_bytes), "the field is within an error");
    }
}
