//! One client's connection. It costs little, so that the generator leaves the cores to the servers.

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use h2::RecvStream;
use h2::client::SendRequest;
use http::HeaderValue;
use logkv_protocol::fields::GRPC_HEADER_BYTES;
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

async fn connect_socket(address: &str) -> Result<TcpStream> {
    let socket = TcpStream::connect(address).await;
    let socket = socket.with_context(|| format!("cannot connect to {address}"))?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// HTTP/1.1.
pub struct HttpConnection {
    socket: TcpStream,
    headers: String,
    input: BytesMut,
}

impl HttpConnection {
    pub async fn connect(address: &str, token: &str) -> Result<Self> {
        let headers = format!("Host: {address}\r\nAuthorization: Bearer {token}\r\n");
        Ok(Self { socket: connect_socket(address).await?, headers, input: BytesMut::new() })
    }

    pub async fn send_request(&mut self, method: &str, path: &str, body: &[u8]) -> Result<()> {
        let mut head = format!("{method} {path} HTTP/1.1\r\n{}", self.headers);
        if !body.is_empty() {
            head += &format!("Content-Length: {}\r\n", body.len());
        }
        Ok(self.socket.write_all(&[head.as_bytes(), b"\r\n", body].concat()).await?)
    }

    /// Reads the head of a response with status 200, and returns its `Content-Length`, or else 0.
    pub async fn read_head(&mut self) -> Result<usize> {
        loop {
            let mut headers = [httparse::EMPTY_HEADER; 16];
            let mut response = httparse::Response::new(&mut headers);
            if let httparse::Status::Complete(head_size_bytes) = response.parse(&self.input)? {
                ensure!(response.code == Some(200), "status is {:?}; expected 200", response.code);
                let mut headers = response.headers.iter();
                let length = headers.find(|header| header.name == "content-length");
                let length = str::from_utf8(length.map_or(b"0", |header| header.value))?.parse()?;
                self.input.advance(head_size_bytes);
                return Ok(length);
            }
            self.fill_input().await?;
        }
    }

    pub async fn fetch_body(&mut self, method: &str, path: &str, body: &[u8]) -> Result<Bytes> {
        self.send_request(method, path, body).await?;
        let size_bytes = self.read_head().await?;
        while self.input.len() < size_bytes {
            self.fill_input().await?;
        }
        Ok(self.input.split_to(size_bytes).freeze())
    }

    /// Reads server-sent events until one is an error.
    pub async fn discard_events(&mut self) -> Result<()> {
        loop {
            let text = String::from_utf8_lossy(&self.input);
            ensure!(!text.contains("event: error"), "the watch ended with an error");
            self.input.clear();
            self.fill_input().await?;
        }
    }

    async fn fill_input(&mut self) -> Result<()> {
        self.input.reserve(2 << 10);
        ensure!(self.socket.read_buf(&mut self.input).await? > 0, "the connection was closed");
        Ok(())
    }
}

pub struct GrpcConnection {
    sender: SendRequest<Bytes>,
    address: String,
    authorization: HeaderValue,
}

impl GrpcConnection {
    pub async fn connect(address: &str, token: &str) -> Result<Self> {
        let (sender, driver) = h2::client::handshake(connect_socket(address).await?).await?;
        tokio::spawn(driver);
        Ok(Self {
            sender,
            address: address.into(),
            authorization: format!("Bearer {token}").parse()?,
        })
    }

    /// Sends `request` to `method`, which is `package.Service/Method`.
    pub async fn start_call(&mut self, method: &str, request: impl Message) -> Result<RecvStream> {
        let head = http::Request::post(format!("http://{}/{method}", self.address))
            .header("content-type", HeaderValue::from_static("application/grpc"))
            .header("te", HeaderValue::from_static("trailers"))
            .header("authorization", &self.authorization);
        let mut message = Vec::with_capacity(GRPC_HEADER_BYTES + request.encoded_len());
        message.put_u8(0);
        message.put_u32(request.encoded_len() as u32);
        request.encode(&mut message)?;
        std::future::poll_fn(|context| self.sender.poll_ready(context)).await?;
        let (response, mut body) = self.sender.send_request(head.body(())?, false)?;
        body.send_data(message.into(), true)?;
        let (head, body) = response.await?.into_parts();
        let status = head.headers.get("grpc-status");
        ensure!(status.is_none(), "{method} failed with status {status:?}");
        Ok(body)
    }

    pub async fn call_method<T: Message + Default>(
        &mut self,
        method: &str,
        request: impl Message,
    ) -> Result<T> {
        let (mut body, mut message) = (self.start_call(method, request).await?, Vec::new());
        while let Some(data) = read_data(&mut body).await? {
            message.extend_from_slice(&data);
        }
        let trailers = body.trailers().await?.unwrap_or_default();
        let status = trailers.get("grpc-status");
        ensure!(status.is_some_and(|code| code == "0"), "{method} failed with status {status:?}");
        Ok(T::decode(message.get(GRPC_HEADER_BYTES..).context("the response has no message")?)?)
    }
}

pub async fn read_data(body: &mut RecvStream) -> Result<Option<Bytes>> {
    let Some(data) = body.data().await.transpose()? else { return Ok(None) };
    body.flow_control().release_capacity(data.len())?;
    Ok(Some(data))
}
