//! The headers that bind a client to a store.

use http::{HeaderMap, HeaderName, HeaderValue};
use logkv_compute::Node;
use logkv_protocol::{Continuity, Error, Result, StorePosition, Txid};

/// Has only a claim, which a client takes from its first response and then repeats. A value of another form
/// binds to nothing.
const STORE_HEADER: HeaderName = HeaderName::from_static("logkv-store");
const POSITION_HEADER: HeaderName = HeaderName::from_static(logkv_protocol::POSITION_HEADER);

/// What a call says of its client.
pub(super) struct CallPosition {
    /// `None` if the header is malformed.
    position: Option<(StorePosition, Continuity)>,
    store_header: Option<HeaderValue>,
}

impl CallPosition {
    pub fn parse(headers: &HeaderMap) -> Self {
        let get_text = |name| Some(headers.get(name)?.to_str().unwrap_or_default());
        let position = match get_text(POSITION_HEADER) {
            Some(text) => StorePosition::parse_header(text),
            None => {
                let claim = get_text(STORE_HEADER).and_then(|text| text.parse().ok()).unwrap_or(0);
                Some((StorePosition { claim, txid: Txid::ZERO }, Continuity::Log))
            }
        };
        Self { position, store_header: headers.get(STORE_HEADER).cloned() }
    }

    /// See [`Node::check_position`].
    pub async fn check_node(&self, node: &Node) -> Result<()> {
        let (position, continuity) = self.position.ok_or_else(|| {
            Error::invalid_argument(format!("{POSITION_HEADER} is not CLAIM/TXID[/cluster]"))
        })?;
        node.check_position(position, continuity).await
    }

    /// Returns whether `node` belongs to the cluster that the client has used.
    pub async fn is_of_cluster(&self, node: &Node) -> bool {
        node.is_claim_of_cluster(self.position.map_or(0, |(position, _)| position.claim)).await
    }

    /// Adds the claim of `node` to the `headers` of the response.
    pub fn add_claim(self, node: &Node, headers: &mut HeaderMap) {
        let claim =
            HeaderValue::try_from(node.get_claim().to_string()).expect("it has only digits");
        headers.insert(STORE_HEADER, self.store_header.unwrap_or_else(|| claim.clone()));
        headers.insert(POSITION_HEADER, claim);
    }
}
