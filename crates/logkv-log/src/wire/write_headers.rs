//! The message that precedes a batch of transactions.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::extensible::Trailing;
use super::{SizeChange, WriteHeader};

/// The headers, followed by each [`super::ReadSet::size_change`] with the index of its header, and by the timeout.
#[derive(Debug)]
pub struct WriteHeaders {
    pub headers: Vec<WriteHeader>,
    /// How much longer the node waits for the replies. Release 0.5 sends none.
    pub timeout: Option<Duration>,
}

impl Serialize for WriteHeaders {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let changes = (self.headers.iter().enumerate())
            .filter_map(|(index, header)| Some((index, header.read_set.as_ref()?.size_change?)));
        (&self.headers, Vec::from_iter(changes), self.timeout).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for WriteHeaders {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut headers, Trailing::<Vec<(usize, SizeChange)>>(changes), Trailing(timeout)): (
            Vec<WriteHeader>,
            _,
            _,
        ) = Deserialize::deserialize(deserializer)?;
        for (index, change) in changes {
            let read_set = headers.get_mut(index).and_then(|header| header.read_set.as_mut());
            let error = || serde::de::Error::custom(format!("header {index} has no read set"));
            read_set.ok_or_else(error)?.size_change = Some(change);
        }
        Ok(Self { headers, timeout })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::ReadSet;

    #[test]
    fn size_changes_and_the_timeout_are_optional_between_releases() {
        let size_change = Some(SizeChange { old_bytes: 900, new_bytes: 7 });
        let read_sets = [None, Some(Box::new(ReadSet { size_change, ..ReadSet::default() }))];
        let create_header =
            |read_set| WriteHeader { id: 1, content_hash: 2, read_set, shared_id: None };
        let headers = Vec::from(read_sets.map(create_header));
        let decode_hints = |bytes: &[u8]| {
            let WriteHeaders { headers, timeout } = postcard::from_bytes(bytes).unwrap();
            (headers[1].read_set.as_ref().unwrap().size_change, timeout)
        };
        assert_eq!(decode_hints(&postcard::to_stdvec(&headers).unwrap()), (None, None));
        let timeout = Some(Duration::from_secs(3));
        let bytes = postcard::to_stdvec(&WriteHeaders { headers, timeout }).unwrap();
        assert_eq!(decode_hints(&bytes), (size_change, timeout));
        assert_eq!(postcard::from_bytes::<Vec<WriteHeader>>(&bytes).unwrap().len(), 2);
    }
}
