//! Temporary credentials, from a mock of the EKS Pod Identity agent on loopback.

use std::time::Duration;

use logkv_storage::{Bucket, BucketError, CloudBucket};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

/// Returns the connection and the head of the next request.
async fn accept_request(listener: &TcpListener) -> (TcpStream, String) {
    let (mut stream, mut head) =
        (BufReader::new(listener.accept().await.unwrap().0), String::new());
    while stream.read_line(&mut head).await.unwrap() > 2 {}
    (stream.into_inner(), head)
}

pub async fn send_response(mut stream: TcpStream, status: u16, body: &str) {
    let headers = format!("etag: \"1\"\r\nconnection: close\r\ncontent-length: {}", body.len());
    let response = format!("HTTP/1.1 {status} Status\r\n{headers}\r\n\r\n{body}");
    stream.write_all(response.as_bytes()).await.unwrap();
}

/// Their refresh is due at once.
async fn send_credentials(provider: &TcpListener, key_id: &str) {
    let fields =
        r#""SecretAccessKey":"secret","Token":"token","Expiration":"2020-01-01T00:00:00Z""#;
    let body = format!(r#"{{"AccessKeyId":"{key_id}",{fields}}}"#);
    send_response(accept_request(provider).await.0, 200, &body).await;
}

/// Returns a bucket, the listeners of its server and of its credential provider, and the latter's token file.
async fn open_bucket(
    uses_proxy: bool,
) -> (CloudBucket, TcpListener, TcpListener, tempfile::NamedTempFile) {
    let bind_listener = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (server, provider) = (bind_listener().await, bind_listener().await);
    let get_url = |listener: &TcpListener| format!("http://{}", listener.local_addr().unwrap());
    let token_file = tempfile::NamedTempFile::new().unwrap();
    let token_path = token_file.path().to_str().unwrap();
    let builder = AmazonS3Builder::new()
        .with_endpoint(get_url(&server))
        .with_allow_http(true)
        .with_metadata_endpoint(get_url(&provider))
        .with_config(AmazonS3ConfigKey::ContainerCredentialsFullUri, get_url(&provider))
        .with_config(AmazonS3ConfigKey::ContainerAuthorizationTokenFile, token_path);
    // The server answers as the proxy too.
    let builder = if uses_proxy { builder.with_proxy_url(get_url(&server)) } else { builder };
    let bucket = CloudBucket::new("s3://bucket", builder, Handle::current()).unwrap();
    (bucket, server, provider, token_file)
}

#[tokio::test]
async fn requests_keep_their_credentials_while_a_refresh_stalls_or_fails() {
    let (bucket, server, provider, _token_file) = open_bucket(false).await;
    let is_signed_with = async |key_id: &str| {
        let serve = async {
            let (stream, head) = accept_request(&server).await;
            send_response(stream, 200, "").await;
            Ok(head)
        };
        let ((), head) = tokio::try_join!(bucket.create("name", "".into()), serve).unwrap();
        head.contains(&format!("Credential={key_id}/"))
    };
    let scenario = async {
        assert!(tokio::join!(is_signed_with("first"), send_credentials(&provider, "first")).0);
        let (stalled_refresh, _) = accept_request(&provider).await;
        assert!(is_signed_with("first").await);
        send_response(stalled_refresh, 500, "").await;
        let (next_refresh, _) = accept_request(&provider).await;
        assert!(is_signed_with("first").await);
        drop(next_refresh);
        send_credentials(&provider, "second").await;
        while !is_signed_with("second").await {}
    };
    tokio::time::timeout(Duration::from_secs(60), scenario).await.unwrap();
}

#[tokio::test]
async fn credentials_are_refreshed_early_while_the_wall_clock_is_behind() {
    let (bucket, server, provider, _token_file) = open_bucket(false).await;
    let serve_requests = async {
        let expiry = jiff::Timestamp::now() + Duration::from_secs(3600);
        let fields = r#""AccessKeyId":"key","SecretAccessKey":"secret","Token":"token""#;
        let body = format!(r#"{{{fields},"Expiration":"{expiry}"}}"#);
        send_response(accept_request(&provider).await.0, 200, &body).await;
        let date = httpdate::fmt_http_date(expiry.into());
        let response = format!("HTTP/1.1 200 OK\r\ndate: {date}\r\ncontent-length: 0\r\n\r\n");
        accept_request(&server).await.0.write_all(response.as_bytes()).await.unwrap();
    };
    tokio::join!(bucket.head("name"), serve_requests).0.unwrap();
    tokio::time::timeout(Duration::from_secs(60), accept_request(&provider)).await.unwrap();
}

#[tokio::test]
async fn proxy_gets_the_requests_for_the_bucket_and_not_those_for_credentials() {
    let (bucket, proxy, provider, _token_file) = open_bucket(true).await;
    let serve_proxy = async {
        let (stream, head) = accept_request(&proxy).await;
        assert!(head.starts_with("HEAD http://"), "{head}");
        send_response(stream, 404, "").await;
    };
    let (outcome, ..) =
        tokio::join!(bucket.head("name"), serve_proxy, send_credentials(&provider, "key"));
    assert_eq!(outcome, Err(BucketError::NotFound("name".into())));
}
