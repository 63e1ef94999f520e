//! What `CloudBucket` sends, and how it classifies S3's responses.

use std::iter::once;
use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::Environment;
use logkv_storage::{Bucket, BucketClient, BucketError, CloudBucket, Priority};
use object_store::aws::AmazonS3Builder;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::credentials::send_response;

pub fn create_builder(listener: &TcpListener) -> AmazonS3Builder {
    AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_allow_http(true)
        .with_access_key_id("key")
        .with_secret_access_key("secret")
}

/// Returns the next request, with its body.
async fn answer_request(listener: &TcpListener, (status, body): (u16, String)) -> String {
    let (mut stream, mut head) =
        (BufReader::new(listener.accept().await.unwrap().0), String::new());
    while stream.read_line(&mut head).await.unwrap() > 2 {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut request_body = vec![0; length.map_or(0, |text| text.parse().unwrap())];
    stream.read_exact(&mut request_body).await.unwrap();
    send_response(stream.into_inner(), status, &body).await;
    head + &String::from_utf8_lossy(&request_body)
}

/// Answers one request with each status and body, then closes its port and returns the requests.
pub fn serve_responses(
    listener: TcpListener,
    responses: Vec<(u16, String)>,
) -> JoinHandle<Vec<String>> {
    tokio::spawn(async move {
        let mut requests = Vec::new();
        for response in responses {
            requests.push(answer_request(&listener, response).await);
        }
        requests
    })
}

async fn start_server(responses: Vec<(u16, String)>) -> (CloudBucket, JoinHandle<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let bucket = CloudBucket::new("s3://bucket/root", create_builder(&listener), Handle::current());
    (bucket.unwrap(), serve_responses(listener, responses))
}

pub fn create_error(status: u16, code: &str) -> (u16, String) {
    (status, format!("<Error><Code>{code}</Code></Error>"))
}

fn create_page(names: &[&str], token: &str) -> (u16, String) {
    let fields = "<Size>7</Size><LastModified>2027-01-01T00:00:00Z</LastModified>";
    let mut body: String = names
        .iter()
        .map(|name| format!("<Contents><Key>root/p/{name}</Key>{fields}</Contents>"))
        .collect();
    if !token.is_empty() {
        body += &format!("<NextContinuationToken>{token}</NextContinuationToken>");
    }
    (200, format!("<ListBucketResult>{body}</ListBucketResult>"))
}

pub fn get_kind<T>(outcome: Result<T, BucketError>) -> String {
    outcome
        .err()
        .map_or("Ok".into(), |error| format!("{error:?}").split('(').next().unwrap().into())
}

#[tokio::test]
async fn create_is_one_conditional_request_with_a_checksum_whatever_the_response() {
    let cases = [
        ((200, String::new()), "Ok"),
        (create_error(412, "PreconditionFailed"), "Conflict"),
        (create_error(409, "ConditionalRequestConflict"), "Conflict"),
        (create_error(503, "SlowDown"), "SlowDown"),
        (create_error(500, "InternalError"), "Transient"),
        (create_error(400, "RequestTimeout"), "Transient"),
        (create_error(400, "BadDigest"), "Transient"),
        (create_error(400, "AuthorizationHeaderMalformed"), "Refused"),
        (create_error(403, "SignatureDoesNotMatch"), "Refused"),
        (create_error(404, "NoSuchBucket"), "Refused"),
        (create_error(501, "NotImplemented"), "Refused"),
        (create_error(301, "PermanentRedirect"), "Refused"),
        (create_error(400, "KMS.ThrottlingException"), "SlowDown"),
    ];
    let responses = cases.iter().map(|case| case.0.clone());
    let (bucket, server) =
        start_server(once(create_error(400, "BadDigest")).chain(responses).collect()).await;
    for (response, expected) in cases {
        assert_eq!(
            get_kind(bucket.create("log/1", "123456789".into()).await),
            expected,
            "{response:?}"
        );
    }
    // The published check value of CRC-64/NVME, 0xae8b14860a799888.
    let checksum = "x-amz-checksum-crc64nvme: rosUhgp5mIg=";
    for request in &server.await.unwrap()[1..] {
        for expected in ["PUT /bucket/root/log/1 ", "if-none-match: *", checksum] {
            assert!(request.contains(expected), "{request}");
        }
    }
    let error = bucket.head("log/1").await.unwrap_err().to_string();
    assert!(error.to_lowercase().contains("connection refused"), "{error}");
}

#[tokio::test]
async fn uploads_have_a_signed_md5_if_the_server_verifies_only_that() {
    let [success, deletion] =
        ["", "<DeleteResult></DeleteResult>"].map(|body| (200, body.to_owned()));
    let responses =
        vec![success.clone(), deletion, create_error(400, "BadDigest"), success.clone(), success];
    let (bucket, server) = start_server(responses).await;
    for name in ["log/1", "log/2"] {
        bucket.create(name, "abc".into()).await.unwrap();
    }
    for request in &server.await.unwrap()[3..] {
        // The digest of "abc" in RFC 1321.
        for expected in ["content-md5: kAFQmDzST7DWlj99KOF/cg==", ";content-md5;", "\r\n\r\nabc"] {
            assert!(request.contains(expected), "{request}");
        }
    }
}

#[tokio::test]
async fn nothing_is_uploaded_until_the_server_has_rejected_a_damaged_body() {
    let acceptance = ["", "<DeleteResult></DeleteResult>"].map(|body| (200, body.to_owned()));
    let failures = [create_error(400, "RequestTimeout"), create_error(400, "QuotaExceeded")];
    let (bucket, server) = start_server([failures, acceptance.clone(), acceptance].concat()).await;
    for expected in ["Transient", "Full", "Refused"] {
        assert_eq!(get_kind(bucket.create("log/1", "abc".into()).await), expected);
    }
    for request in server.await.unwrap() {
        assert!(request.contains("root/checkpoints/probes/checksum-"), "{request}");
    }
}

#[tokio::test]
async fn upload_without_the_checksum_test_has_both_checksums() {
    let (bucket, server) = start_server(vec![(200, String::new())]).await;
    bucket.skip_checksum_test();
    bucket.create("log/1", "abc".into()).await.unwrap();
    let request = server.await.unwrap().remove(0);
    for expected in ["root/log/1", "content-md5: kAFQmDzST7DWlj99KOF/cg==", "x-amz-checksum-"] {
        assert!(request.contains(expected), "{request}");
    }
}

#[tokio::test]
async fn get_tells_a_missing_object_from_a_missing_bucket_and_from_an_empty_range() {
    let errors = [(404, "NoSuchKey"), (404, "NoSuchBucket"), (416, "InvalidRange")];
    let (bucket, _server) =
        start_server(errors.map(|(status, code)| create_error(status, code)).into()).await;
    assert_eq!(bucket.get("name", None).await, Err(BucketError::NotFound("name".into())));
    assert_eq!(get_kind(bucket.get("name", None).await), "Refused");
    assert_eq!(bucket.get("name", Some(100..200)).await, Ok("".into()));
}

#[tokio::test]
async fn listing_continues_after_short_and_empty_pages() {
    let pages = vec![create_page(&["b"], "one"), create_page(&[], "two"), create_page(&["c"], "")];
    let (bucket, server) = start_server(pages).await;
    let objects = bucket.list("p/", "p/a", 5).await.unwrap();
    assert!(
        objects
            .iter()
            .map(|object| (&*object.name, object.size_bytes))
            .eq([("p/b", 7), ("p/c", 7)])
    );
    let expected = ["start-after=root%2Fp%2Fa", "max-keys=4", "continuation-token=two"];
    for (request, expected) in server.await.unwrap().iter().zip(expected) {
        assert!(request.contains(expected), "{request}");
    }
}

#[tokio::test]
async fn delete_fails_if_any_key_fails() {
    let create_result = |second: &str| {
        (200, format!("<DeleteResult><Deleted><Key>root/a</Key></Deleted>{second}</DeleteResult>"))
    };
    let failure = "<Error><Key>root/b</Key><Code>InternalError</Code><Message>m</Message></Error>";
    let responses = vec![
        create_result(failure),
        create_error(200, "InternalError"),
        create_result(&failure.replace("InternalError", "SlowDown")),
        create_result(""),
    ];
    let (bucket, _server) = start_server(responses).await;
    for expected in ["Transient", "Transient", "SlowDown", "Ok"] {
        assert_eq!(get_kind(bucket.delete(&["a".into(), "b".into()]).await), expected);
    }
}

#[tokio::test]
async fn response_of_a_proxy_is_not_a_missing_object() {
    let (bucket, _server) =
        start_server(vec![(404, "default backend - 404".into()), (404, String::new())]).await;
    for _ in 0..2 {
        assert_eq!(get_kind(bucket.get("epochs/2", None).await), "Transient");
    }
}

#[tokio::test]
async fn error_names_the_cause_and_omits_the_session_token() {
    let body = "<Error><Code>ExpiredToken</Code><Message>The token has expired.</Message>\
                <Token-0>session-token</Token-0></Error>";
    let (bucket, _server) = start_server(vec![(400, body.into())]).await;
    let message = bucket.get("name", None).await.unwrap_err().to_string();
    assert!(message.contains("ExpiredToken: The token has expired."), "{message}");
    assert!(!message.contains("session-token"), "{message}");
}

#[tokio::test]
async fn successful_status_without_a_listing_is_not_an_empty_listing() {
    let bodies = [create_error(200, "InternalError").1, "<ListBucketResult>".into(), String::new()];
    let (bucket, _server) =
        start_server(bodies.iter().map(|body| (200, body.clone())).collect()).await;
    for body in bodies {
        assert_eq!(get_kind(bucket.list("log/", "", 1).await), "Transient", "{body}");
    }
}

#[tokio::test]
async fn url_is_canonical_or_refused() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let open_bucket = |url| CloudBucket::new(url, create_builder(&listener), Handle::current());
    for url in ["s3://bucket/root", "S3://bucket/root/", " s3://bucket/root\r\n"] {
        let bucket = open_bucket(url).unwrap();
        let answer = answer_request(&listener, create_error(404, "NoSuchKey"));
        let (_, request) = tokio::join!(bucket.get("name", None), answer);
        assert!(request.starts_with("GET /bucket/root/name "), "{request}");
    }
    for url in ["bucket", "s3:///root", "s3://bucket?root", "s3://bucket--use1-az4--x-s3"] {
        assert_eq!(get_kind(open_bucket(url)), "Refused", "{url}");
    }
}

#[tokio::test]
async fn listing_whose_pages_repeat_is_refused() {
    for pages in [
        [create_page(&[], "one"), create_page(&[], "one")],
        [create_page(&["a"], "one"), create_page(&["a"], "two")],
    ] {
        let (bucket, _server) = start_server(pages.into()).await;
        assert_eq!(get_kind(bucket.list("p/", "", usize::MAX).await), "Refused");
    }
}

#[tokio::test]
async fn response_that_stalls_in_its_body_is_replaced_and_its_connection_is_closed() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let bucket = CloudBucket::new("s3://bucket", create_builder(&listener), Handle::current());
    let client = BucketClient::new(Environment::from_system(), Arc::new(bucket.unwrap()));
    let send_body = async |body: &str| {
        let mut stream = BufReader::new(listener.accept().await.unwrap().0);
        while stream.read_line(&mut String::new()).await.unwrap() > 2 {}
        let headers = "etag: \"1\"\r\nlast-modified: Fri, 01 Jan 2027 00:00:00 GMT";
        let response = format!("HTTP/1.1 200 OK\r\n{headers}\r\ncontent-length: 5\r\n\r\n{body}");
        stream.write_all(response.as_bytes()).await.unwrap();
        stream
    };
    let serve = async { (send_body("va").await, send_body("value").await) };
    let (outcome, (mut stalled, _)) = tokio::join!(client.get("name", 0), serve);
    assert_eq!(outcome, Ok("value".into()));
    assert_eq!(stalled.read(&mut [0]).await.unwrap_or(0), 0);
}

#[tokio::test]
async fn abandoned_upload_stops_sending_its_body() {
    const PAYLOAD_BYTES: u64 = 128 << 20;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let bucket =
        CloudBucket::new("s3://bucket", create_builder(&listener), Handle::current()).unwrap();
    let receive_start = async {
        answer_request(&listener, create_error(400, "BadDigest")).await;
        let mut stream = listener.accept().await.unwrap().0;
        stream.read_exact(&mut vec![0; 100_000]).await.unwrap();
        stream
    };
    let mut stream = tokio::select! {
        outcome = bucket.create("name", vec![0; PAYLOAD_BYTES as usize].into()) => panic!("{outcome:?}"),
        stream = receive_start => stream,
    };
    let mut body = Vec::new();
    if let Err(error) = stream.read_to_end(&mut body).await {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
    let received_bytes = body.len() as u64;
    assert!(received_bytes < PAYLOAD_BYTES / 2, "{received_bytes} bytes arrived");
}

#[tokio::test]
async fn upload_shows_progress_while_the_server_reads_its_body() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let bucket = CloudBucket::new("s3://bucket", create_builder(&listener), Handle::current());
    let client = BucketClient::new(Environment::from_system(), Arc::new(bucket.unwrap()));
    let client = client.with_priority(Priority::Flush);
    let initial_instant = client.get_upload_progress_instant();
    let read_until_progress = async {
        answer_request(&listener, create_error(400, "BadDigest")).await;
        let mut stream = listener.accept().await.unwrap().0;
        while client.get_upload_progress_instant() == initial_instant {
            stream.read_exact(&mut vec![0; 1 << 20]).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        outcome = client.create("name", vec![0; 128 << 20].into()) => panic!("{outcome:?}"),
        () = read_until_progress => {}
    }
}

#[tokio::test]
async fn plaintext_endpoint_names_the_variable_that_allows_it() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let builder = create_builder(&listener).with_allow_http(false);
    let bucket = CloudBucket::new("s3://bucket", builder, Handle::current()).unwrap();
    let message = bucket.get("name", None).await.unwrap_err().to_string();
    assert!(message.contains("AWS_ALLOW_HTTP=true"), "{message}");
}

#[tokio::test]
async fn listing_skips_keys_that_are_not_paths() {
    let pages =
        vec![create_page(&[""], "one"), create_page(&["../a", "a&#x1;", "a//b", "b", "b/"], "")];
    let (bucket, _server) = start_server(pages).await;
    let objects = bucket.list("p/", "", 10).await.unwrap();
    assert_eq!(objects.iter().map(|object| &object.name).collect::<Vec<_>>(), ["p/b"]);
}

/// MinIO answers `max-keys=1` without `start-after` with the object that the prefix names, as a last page.
#[tokio::test]
async fn directory_marker_does_not_hide_the_first_object() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let bucket =
        CloudBucket::new("s3://bucket/root/p", create_builder(&listener), Handle::current());
    let _server = tokio::spawn(async move {
        loop {
            let (mut stream, mut head) =
                (BufReader::new(listener.accept().await.unwrap().0), String::new());
            while stream.read_line(&mut head).await.unwrap() > 2 {}
            let has_one_key = head.split(['?', '&', ' ']).any(|part| part == "max-keys=1");
            let is_lookup = has_one_key && !head.contains("start-after=");
            let (status, body) = create_page(&[if is_lookup { "" } else { "q/a" }], "");
            send_response(stream.into_inner(), status, &body).await;
        }
    });
    let client = BucketClient::new(Environment::from_system(), Arc::new(bucket.unwrap()));
    for prefix in ["", "q/"] {
        let object = client.find_first(prefix, "", |_| true).await.unwrap();
        assert_eq!(object.map(|object| object.name).as_deref(), Some("q/a"), "{prefix:?}");
    }
}

#[tokio::test]
async fn deletion_shows_that_versioning_is_suspended() {
    for has_marker in [false, true] {
        let entry = format!(
            "<Deleted><Key>root/a</Key><DeleteMarker>{has_marker}</DeleteMarker></Deleted>"
        );
        let (bucket, _server) =
            start_server(vec![(200, format!("<DeleteResult>{entry}</DeleteResult>"))]).await;
        bucket.delete(&["a".into()]).await.unwrap();
        assert_eq!(bucket.is_versioned(), has_marker);
    }
}

#[tokio::test]
async fn successful_status_without_a_listing_of_versions_does_not_rule_out_a_deletion() {
    let empty_listing = (200, "<ListVersionsResult></ListVersionsResult>".into());
    let responses = vec![
        create_error(200, "InternalError"),
        (200, "<ListVersionsResult>".into()),
        empty_listing,
    ];
    let (bucket, _server) = start_server(responses).await;
    for _ in 0..2 {
        assert_eq!(get_kind(bucket.find_deletion_time("a").await), "Transient");
    }
    assert_eq!(bucket.find_deletion_time("a").await, Ok(None));
}
