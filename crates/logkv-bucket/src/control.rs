//! The control endpoint under `/_control/`, which no valid bucket name can shadow.

use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use s3s::Body;
use serde_json::{Value, json};
use subtle::ConstantTimeEq;

use crate::Fault;
use crate::operations::Operations;
use crate::transfer::run_blocking;

pub(crate) const PATH_PREFIX: &str = "/_control/";
const MAX_BODY_SIZE_BYTES: usize = 1 << 20;

/// The status, the error code and the message.
type Refusal = (StatusCode, &'static str, String);

pub(crate) async fn handle_request(
    operations: &Operations,
    admin_token: &str,
    request: Request<Incoming>,
) -> Response<Body> {
    let (status, body) = match route_request(operations, admin_token, request).await {
        Ok(body) => (StatusCode::OK, body),
        Err((status, code, message)) => {
            (status, json!({"error": {"code": code, "message": message}}))
        }
    };
    let response = Response::builder().status(status).header(CONTENT_TYPE, "application/json");
    response.body(format!("{body}\n").into()).expect("the status and the header must be valid")
}

async fn route_request(
    operations: &Operations,
    admin_token: &str,
    request: Request<Incoming>,
) -> Result<Value, Refusal> {
    let (head, body) = request.into_parts();
    let token =
        head.headers.get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    if !token.is_some_and(|token| token.ct_eq(admin_token.as_bytes()).into()) {
        let message = "expected the header Authorization: Bearer ADMIN_TOKEN";
        return Err((StatusCode::UNAUTHORIZED, "unauthenticated", message.into()));
    }
    match (&head.method, &head.uri.path()[PATH_PREFIX.len()..]) {
        (&Method::GET, "stats") => Ok(json!(*operations.store.statistics.lock())),
        (&Method::GET, "faults") => Ok(json!(operations.injector.get_faults())),
        (&Method::PUT, "faults") => {
            let faults = read_faults(body).await;
            let faults =
                faults.map_err(|message| (StatusCode::BAD_REQUEST, "invalid_argument", message))?;
            operations.injector.set_faults(faults.clone());
            Ok(json!(faults))
        }
        (&Method::DELETE, "objects") => {
            let store = operations.store.clone();
            match run_blocking(move || store.remove_all_objects()).await {
                Ok(count) => Ok(json!({"deleted_object_count": count})),
                Err(error) => {
                    let message =
                        format!("cannot empty the bucket: {}", error.message().unwrap_or_default());
                    Err((StatusCode::INTERNAL_SERVER_ERROR, "internal", message))
                }
            }
        }
        (method, name) => {
            let message = format!(
                "{method} {PATH_PREFIX}{name} is not GET stats, GET faults, PUT faults or DELETE objects"
            );
            Err((StatusCode::NOT_FOUND, "not_found", message))
        }
    }
}

async fn read_faults(body: Incoming) -> Result<Vec<Fault>, String> {
    let body = Limited::new(body, MAX_BODY_SIZE_BYTES).collect().await;
    let body = body.map_err(|error| format!("cannot read the fault list: {error}"))?.to_bytes();
    let faults: Vec<Fault> =
        serde_json::from_slice(&body).map_err(|error| format!("invalid fault list: {error}"))?;
    faults.iter().try_for_each(Fault::validate_fields)?;
    Ok(faults)
}
