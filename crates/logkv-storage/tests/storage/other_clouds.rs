//! What `CloudBucket` sends to Google and Azure, and how it classifies responses that no emulator gives.

use logkv_storage::{Bucket, Cloud, CloudBucket, CloudSettings};
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::{ClientOptions, azure::AzureConfigKey};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::s3::{create_error, get_kind, serve_responses};

async fn start_server(
    cloud: Cloud,
    responses: Vec<(u16, String)>,
) -> (CloudBucket, JoinHandle<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = ClientOptions::new().with_allow_http(true);
    let (url, settings): (_, CloudSettings) = if cloud == Cloud::Google {
        let builder = GoogleCloudStorageBuilder::new().with_bearer_token("secret");
        ("gs://bucket/root", builder.with_client_options(options).into())
    } else {
        let builder = MicrosoftAzureBuilder::new().with_account("account");
        let builder = builder.with_config(AzureConfigKey::SasKey, "sig=secret");
        ("az://bucket/root", builder.with_client_options(options).into())
    };
    let settings = settings.with_endpoint(&format!("http://{}", listener.local_addr().unwrap()));
    let bucket = CloudBucket::new(url, settings, Handle::current()).unwrap();
    (bucket, serve_responses(listener, responses))
}

#[tokio::test]
async fn only_the_code_of_an_absent_object_proves_absence() {
    for (cloud, object_code, bucket_code) in [
        (Cloud::Google, "NoSuchKey", "NoSuchBucket"),
        (Cloud::Azure, "BlobNotFound", "ContainerNotFound"),
    ] {
        let cases = [
            (create_error(404, object_code), "NotFound"),
            (create_error(404, bucket_code), "Refused"),
            (create_error(404, "ResourceNotFound"), "Transient"),
            ((404, "<html>no backend</html>".into()), "Transient"),
            (create_error(500, object_code), "Transient"),
        ];
        let (bucket, _) =
            start_server(cloud, cases.iter().map(|case| case.0.clone()).collect()).await;
        for (response, expected) in cases {
            let outcome = bucket.get("log/1", None).await;
            assert!(!format!("{outcome:?}").contains("secret"), "{outcome:?}");
            assert_eq!(get_kind(outcome), expected, "{cloud:?}: {response:?}");
        }
    }
}

#[tokio::test]
async fn create_is_one_conditional_request_with_an_md5() {
    let google_cases = [
        (400, "BadDigest", "Transient"),
        (412, "PreconditionFailed", "Conflict"),
        (429, "SlowDown", "SlowDown"),
        (401, "AuthenticationRequired", "Refused"),
    ];
    let azure_cases = [
        (400, "Md5Mismatch", "Transient"),
        (409, "BlobAlreadyExists", "Conflict"),
        (409, "ContainerBeingDeleted", "Refused"),
        (503, "ServerBusy", "SlowDown"),
    ];
    for (cloud, condition, cases) in [
        (Cloud::Google, "x-goog-if-generation-match: 0", google_cases),
        (Cloud::Azure, "if-none-match: *", azure_cases),
    ] {
        // The first response rejects the damaged upload.
        let errors = cases[..1].iter().chain(&cases);
        let responses = errors.map(|(status, code, _)| create_error(*status, code));
        let (bucket, server) = start_server(cloud, responses.collect()).await;
        for (_, code, expected) in cases {
            assert_eq!(get_kind(bucket.create("log/1", "abc".into()).await), expected, "{code}");
        }
        for request in &server.await.unwrap()[1..] {
            // The digest of "abc" in RFC 1321.
            for expected in ["content-md5: kAFQmDzST7DWlj99KOF/cg==", condition] {
                assert!(request.contains(expected), "{request}");
            }
        }
    }
}

#[tokio::test]
async fn azure_listing_omits_its_offset_and_foreign_names_and_must_be_complete() {
    let properties = "<Properties><Last-Modified>Fri, 01 Jan 2027 00:00:00 GMT</Last-Modified>\
        <Content-Length>7</Content-Length><Content-Type>x</Content-Type></Properties>";
    let create_page = |names: &[&str]| {
        let blobs =
            names.iter().map(|name| format!("<Blob><Name>root/p/{name}</Name>{properties}</Blob>"));
        let blobs = String::from_iter(blobs);
        (
            200,
            format!(
                "<EnumerationResults><Blobs>{blobs}</Blobs><NextMarker>m</NextMarker></EnumerationResults>"
            ),
        )
    };
    let responses = vec![
        create_page(&["1", "2"]),
        create_page(&["2", "3"]),
        create_page(&["1//a", "2"]),
        (200, "<Error><Blobs></Blobs></Error>".into()),
    ];
    let (bucket, server) = start_server(Cloud::Azure, responses).await;
    for _ in 0..3 {
        let objects = bucket.list("p/", "p/1", 1).await.unwrap();
        assert_eq!(Vec::from_iter(objects.iter().map(|object| &*object.name)), ["p/2"]);
    }
    assert_eq!(get_kind(bucket.list("p/", "p/1", 1).await), "Transient");
    let request = server.await.unwrap().remove(0);
    assert!(request.contains("startFrom=root%2Fp%2F1&maxresults=2"), "{request}");
}

#[tokio::test]
async fn deletion_fails_at_a_404_of_its_whole_batch() {
    for cloud in [Cloud::Google, Cloud::Azure] {
        let (bucket, _) = start_server(cloud, vec![(404, "no backend".into())]).await;
        assert_eq!(get_kind(bucket.delete(&["log/1".into()]).await), "Transient", "{cloud:?}");
    }
}
