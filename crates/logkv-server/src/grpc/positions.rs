//! The headers that bind a client to a store.

use futures::StreamExt;
use futures::stream::BoxStream;
use http::{HeaderMap, HeaderName, HeaderValue};
use logkv_compute::Node;
use logkv_protocol::{Continuity, Error, Result, StorePosition, Txid};

/// Has only a claim, which a client takes from its first response and then repeats. A value of another form
/// binds to nothing.
const STORE_HEADER: HeaderName = HeaderName::from_static("logkv-store");
const POSITION_HEADER: HeaderName = HeaderName::from_static(logkv_protocol::POSITION_HEADER);
const CLUSTER_HEADER: HeaderName = HeaderName::from_static(logkv_protocol::CLUSTER_HEADER);

fn format_claim(claim: u128) -> HeaderValue {
    HeaderValue::try_from(claim.to_string()).expect("it has only digits")
}

/// What a call says of its client.
pub(super) struct CallPosition {
    /// `None` if the header is malformed.
    position: Option<(StorePosition, Continuity)>,
    store_header: Option<HeaderValue>,
    has_position_header: bool,
    /// Whether the node had met no sequencer when the call arrived.
    was_claimless: bool,
}

/// Tells the client of an open stream when the node's claim changes its history.
pub(super) struct StreamPosition {
    /// `None` if the client tracks no position.
    node: Option<Node>,
    was_claimless: bool,
}

impl StreamPosition {
    /// Adds the node's claim to the `trailers` that end the stream. That of a fenced node keeps the client from
    /// another copy, which it may try before it has opened the next call.
    pub fn add_claim(&self, trailers: &mut HeaderMap) {
        if let Some(node) = self.node.as_ref().filter(|_| !self.was_claimless) {
            trailers.insert(POSITION_HEADER, format_claim(node.get_claim()));
        }
    }

    /// Returns `items`. If the node had met no sequencer when the call arrived, each is an error once it has met one,
    /// unless its cluster has created the store.
    ///
    /// Such a call names no claim to its client, whose position may have advanced in another cluster since. A node
    /// on a copy would otherwise serve it after a promotion that has lost that position.
    pub fn guard_stream<T: Send + 'static>(
        &self,
        items: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let Some(node) = self.node.clone().filter(|_| self.was_claimless) else { return items };
        let check_claim = move |item| match node.has_continued_log() {
            false => item,
            true => Err(Error::unavailable(
                "the node has met a sequencer since this call started; open a new call with the current position",
            )),
        };
        items.map(check_claim).boxed()
    }
}

impl CallPosition {
    pub fn parse(headers: &HeaderMap, node: &Node) -> Self {
        let get_text = |name| Some(headers.get(name)?.to_str().unwrap_or_default());
        let position = match get_text(POSITION_HEADER) {
            Some(text) => StorePosition::parse_header(text),
            None => {
                let claim = get_text(STORE_HEADER).and_then(|text| text.parse().ok()).unwrap_or(0);
                Some((StorePosition { claim, txid: Txid::ZERO }, Continuity::Log))
            }
        };
        let has_position_header = headers.contains_key(POSITION_HEADER);
        Self {
            position,
            store_header: headers.get(STORE_HEADER).cloned(),
            has_position_header,
            was_claimless: has_position_header && node.get_claim() == 0,
        }
    }

    fn get_claim(&self) -> u128 {
        self.position.map_or(0, |(position, _)| position.claim)
    }

    pub fn create_stream_position(&self, node: &Node) -> StreamPosition {
        let node = self.has_position_header.then(|| node.clone());
        StreamPosition { node, was_claimless: self.was_claimless }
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
        node.is_claim_of_cluster(self.get_claim()).await
    }

    /// Adds the claim of `node` to the `headers` of the response.
    pub async fn add_claim(self, node: &Node, headers: &mut HeaderMap) {
        let claim = node.get_claim();
        if self.has_position_header
            && claim > self.get_claim()
            && node.has_continued_log()
            && !Box::pin(self.is_of_cluster(node)).await
        {
            headers.insert(CLUSTER_HEADER, HeaderValue::from_static("new"));
        }
        // A client keeps its first value, so a node without a claim names none.
        if let Some(value) = self.store_header.or_else(|| (claim != 0).then(|| format_claim(claim)))
        {
            headers.insert(STORE_HEADER, value);
        }
        headers.insert(POSITION_HEADER, format_claim(claim));
    }
}
