//! The HTTP interface.

use anyhow::{Result, bail};
use reqwest::header::{AUTHORIZATION, HeaderMap};
use reqwest::{Client, RequestBuilder, StatusCode};

use super::json::{Document, append_line_sizes, count_results, encode_adds, encode_transaction};
use super::{Interface, PAGE_ROWS};
use crate::cases::{Count, Request};
use crate::cluster::Target;
use crate::dataset::create_value;

pub struct Http {
    client: Client,
    probe_url: String,
    tenant_url: String,
}

impl Http {
    pub fn new(Target { url, token, tenant }: Target) -> Result<Self> {
        let headers = HeaderMap::from_iter([(AUTHORIZATION, format!("Bearer {token}").parse()?)]);
        Ok(Self {
            client: Client::builder().no_proxy().default_headers(headers).build()?,
            probe_url: format!("{url}/livez"),
            tenant_url: format!("{url}/v1/tenants/{tenant}"),
        })
    }

    fn create_get(&self, path: &str) -> RequestBuilder {
        self.client.get(format!("{}/{path}", self.tenant_url))
    }

    async fn read_pages(&self, path: &str, max_row_count: Option<u32>) -> Result<Count> {
        let (mut sizes, mut cursor) = (Vec::new(), None);
        loop {
            let limit = max_row_count.map_or(PAGE_ROWS, |count| count - sizes.len() as u32);
            let request = self.create_get(&format!("{path}&limit={limit}"));
            let response = request.query(&[("cursor", cursor)]).send().await?;
            let body = response.error_for_status()?.bytes().await?;
            let page: Document = serde_json::from_slice(&body)?;
            page.append_value_sizes(&mut sizes);
            cursor = page.next_cursor;
            if cursor.is_none() || max_row_count == Some(sizes.len() as u32) {
                return Ok(Count::from_sizes(sizes));
            }
        }
    }
}

async fn count_changes(request: RequestBuilder, max_row_count: usize) -> Result<Count> {
    let mut response = request.send().await?.error_for_status()?;
    let (mut sizes, mut text) = (Vec::new(), Vec::new());
    while sizes.len() < max_row_count
        && let Some(chunk) = response.chunk().await?
    {
        // A node ends each of its chunks with a line feed.
        text.extend_from_slice(&chunk);
        if text.ends_with(b"\n") {
            append_line_sizes(std::str::from_utf8(&text)?, &mut sizes)?;
            text.clear();
        }
    }
    Ok(Count::from_sizes(sizes.into_iter().take(max_row_count)))
}

async fn send_request(request: RequestBuilder, count: Count) -> Result<Count> {
    request.send().await?.error_for_status()?.bytes().await?;
    Ok(count)
}

impl Interface for Http {
    async fn execute_request(&self, request: &Request) -> Result<Count> {
        let Self { client, probe_url, tenant_url } = self;
        match request {
            Request::Empty => send_request(client.get(probe_url), Count::default()).await,
            Request::Get { key, as_of } => {
                let request = self.create_get(&format!("keys/{key}")).query(&[("as_of", as_of)]);
                let response = request.send().await?;
                if response.status() == StatusCode::NOT_FOUND {
                    response.bytes().await?;
                    return Ok(Count::default());
                }
                Ok(Count::from_rows(1, response.error_for_status()?.bytes().await?.len()))
            }
            Request::BatchGet { keys } => {
                let body = serde_json::json!({"keys": keys}).to_string();
                let response =
                    client.post(format!("{tenant_url}/batch-get")).body(body).send().await?;
                let (body, mut sizes) = (response.error_for_status()?.bytes().await?, Vec::new());
                serde_json::from_slice::<Document>(&body)?.append_value_sizes(&mut sizes);
                Ok(Count::from_sizes(sizes))
            }
            Request::Scan { start_after, end_before, reverse, limit } => {
                let bounds = format!("start_after={start_after}&end_before={end_before}");
                self.read_pages(&format!("keys?{bounds}&reverse={reverse}"), *limit).await
            }
            Request::Diff { from } => self.read_pages(&format!("diff?from={from}"), None).await,
            Request::History { key } => {
                count_changes(self.create_get("history").query(&[("key", key)]), usize::MAX).await
            }
            Request::Watch { after, row_count, .. } => {
                count_changes(self.create_get("watch").query(&[("after", after)]), *row_count).await
            }
            Request::Add { keys } => {
                let request =
                    client.post(format!("{tenant_url}/transactions")).body(encode_adds(keys));
                count_results(&request.send().await?.error_for_status()?.bytes().await?)
            }
            Request::ExpiringPut { key, value_size_bytes, ttl_ms } => {
                let request = client.put(format!("{tenant_url}/keys/{key}?ttl_ms={ttl_ms}"));
                let request = request.body(create_value(*value_size_bytes));
                send_request(request, Count::from_rows(1, *value_size_bytes)).await
            }
            Request::Put { key, value_size_bytes } => {
                let request = client.put(format!("{tenant_url}/keys/{key}"));
                let request = request.body(create_value(*value_size_bytes));
                send_request(request, Count::from_rows(1, *value_size_bytes)).await
            }
            Request::Transaction { keys, value_size_bytes } => {
                let request = client.post(format!("{tenant_url}/transactions"));
                let request = request.body(encode_transaction(keys, *value_size_bytes));
                send_request(request, Count::from_rows(keys.len(), *value_size_bytes)).await
            }
            Request::Import { .. } | Request::Export { .. } => bail!("only a command does this"),
        }
    }
}
