//! Handshakes that fail until someone changes a setting.

use std::io;

use tokio_rustls::rustls::{CertificateError, Error, InvalidMessage};

/// The cause of a failed handshake, and its remedy.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct TlsMismatch(String);

impl TlsMismatch {
    /// Returns `None` for another kind of `error`, such as a closed connection.
    pub fn from_error(error: &io::Error) -> Option<Self> {
        Some(Self(match error.get_ref()?.downcast_ref()? {
            Error::InvalidCertificate(cause) => {
                format!("invalid peer certificate: {}", describe_refusal(cause))
            }
            Error::InvalidMessage(InvalidMessage::InvalidContentType) => {
                "the peer does not use TLS; use http:// on both sides, or https:// on both".into()
            }
            _ => return None,
        }))
    }
}

fn describe_refusal(cause: &CertificateError) -> String {
    match cause {
        CertificateError::Other(other)
            if other.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity) =>
        {
            "it is marked as an authority (CA:TRUE); issue a server certificate from it, or create it \
             with `openssl req -x509 -addext basicConstraints=critical,CA:FALSE`"
                .into()
        }
        CertificateError::UnknownIssuer => {
            "no trusted authority has issued it; check the CA certificate".into()
        }
        CertificateError::ExpiredContext { .. } | CertificateError::NotValidYetContext { .. } => {
            format!("{cause}; renew the certificate, or correct the clock")
        }
        _ => format!("{cause}; check the host name and the CA certificate"),
    }
}

/// Returns whether [`start_tls`](super::start_tls) failed with `error` because it could not verify
/// the peer, or the peer does not use TLS.
pub fn is_tls_mismatch(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<TlsMismatch>())
}
