//! A validated get, which usually has no allocation of its own.
//!
//! The thread that serves it reads one contiguous value (journal/cpu-per-request.md).

use arrayvec::ArrayString;
use logkv_protocol::limits::MAX_TENANT_BYTES;
use logkv_protocol::{Tenant, v1};
use smallvec::SmallVec;

pub(super) struct GetQuery {
    pub tenant: ArrayString<MAX_TENANT_BYTES>,
    /// UTF-8.
    pub key: SmallVec<[u8; 64]>,
    pub as_of: Option<v1::Point>,
}

impl GetQuery {
    pub fn new(tenant: Tenant<'_>, key: &str, as_of: Option<v1::Point>) -> Self {
        let tenant = ArrayString::from(tenant.name).expect("a tenant's length is validated");
        Self { tenant, key: SmallVec::from_slice(key.as_bytes()), as_of }
    }

    pub fn into_request(self, tenant: String) -> v1::GetRequest {
        let key = String::from_utf8(self.key.into_vec()).expect("the key is a copy of a string");
        v1::GetRequest { tenant, key, as_of: self.as_of }
    }
}
