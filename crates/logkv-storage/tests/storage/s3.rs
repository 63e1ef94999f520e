//! What `S3Bucket` sends, and how it classifies S3's responses.

use logkv_storage::{Bucket, BucketError, S3Bucket};
use object_store::aws::AmazonS3Builder;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

/// Answers one request with each status and body, then closes its port and returns the requests.
async fn start_server(responses: Vec<(u16, String)>) -> (S3Bucket, JoinHandle<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_allow_http(true)
        .with_access_key_id("key")
        .with_secret_access_key("secret");
    let server = tokio::spawn(async move {
        let mut requests = Vec::new();
        for (status, body) in responses {
            let (mut stream, mut head) =
                (BufReader::new(listener.accept().await.unwrap().0), String::new());
            while stream.read_line(&mut head).await.unwrap() > 2 {}
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
            stream
                .read_exact(&mut vec![0; length.map_or(0, |text| text.parse().unwrap())])
                .await
                .unwrap();
            let headers =
                format!("etag: \"1\"\r\nconnection: close\r\ncontent-length: {}", body.len());
            let response = format!("HTTP/1.1 {status} Status\r\n{headers}\r\n\r\n{body}");
            stream.write_all(response.as_bytes()).await.unwrap();
            requests.push(head);
        }
        requests
    });
    let runtime = tokio::runtime::Handle::current();
    (S3Bucket::new("s3://bucket/root", builder, runtime).unwrap(), server)
}

fn create_error(status: u16, code: &str) -> (u16, String) {
    (status, format!("<Error><Code>{code}</Code></Error>"))
}

fn get_kind<T>(outcome: Result<T, BucketError>) -> String {
    outcome
        .err()
        .map_or("Ok".into(), |error| format!("{error:?}").split('(').next().unwrap().into())
}

#[tokio::test]
async fn create_is_one_conditional_unsigned_request_whatever_the_response() {
    let cases = [
        ((200, String::new()), "Ok"),
        (create_error(412, "PreconditionFailed"), "Conflict"),
        (create_error(409, "ConditionalRequestConflict"), "Conflict"),
        (create_error(503, "SlowDown"), "Transient"),
        (create_error(500, "InternalError"), "Transient"),
        (create_error(400, "RequestTimeout"), "Transient"),
        (create_error(403, "SignatureDoesNotMatch"), "Refused"),
        (create_error(404, "NoSuchBucket"), "Refused"),
        (create_error(501, "NotImplemented"), "Refused"),
        (create_error(301, "PermanentRedirect"), "Refused"),
    ];
    let (bucket, server) = start_server(cases.iter().map(|case| case.0.clone()).collect()).await;
    for (response, expected) in cases {
        assert_eq!(get_kind(bucket.create("log/1", "x".into()).await), expected, "{response:?}");
    }
    for request in server.await.unwrap() {
        for expected in ["PUT /bucket/root/log/1 ", "if-none-match: *", "UNSIGNED-PAYLOAD"] {
            assert!(request.contains(expected), "{request}");
        }
    }
    let error = bucket.head("log/1").await.unwrap_err().to_string();
    assert!(error.to_lowercase().contains("connection refused"), "{error}");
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
    let create_page = |names: &[&str], token: &str| {
        let fields = "<Size>7</Size><LastModified>2027-01-01T00:00:00Z</LastModified>";
        let mut body: String = names
            .iter()
            .map(|name| format!("<Contents><Key>root/p/{name}</Key>{fields}</Contents>"))
            .collect();
        if !token.is_empty() {
            body += &format!("<NextContinuationToken>{token}</NextContinuationToken>");
        }
        (200, format!("<ListBucketResult>{body}</ListBucketResult>"))
    };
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
    let responses =
        vec![create_result(failure), create_error(200, "InternalError"), create_result("")];
    let (bucket, _server) = start_server(responses).await;
    for expected in ["Transient", "Transient", "Ok"] {
        assert_eq!(get_kind(bucket.delete(&["a".into(), "b".into()]).await), expected);
    }
}
