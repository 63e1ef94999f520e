//! Who may do what, and how much of it.

mod admission;
mod lease_renewal;
mod overload;
mod revocations;
mod tenant_limits;
pub(crate) mod tokens;
mod usage;

pub(crate) use self::admission::{Admission, WatchPermit, run_admission_controller};
pub(crate) use self::lease_renewal::run_lease_renewal;
pub(crate) use self::revocations::RevocationLease;
pub(crate) use self::tokens::TokenAuthority;
pub(crate) use self::usage::UsageLimit;
