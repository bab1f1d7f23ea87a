//! A minimal HTTP/1.1 client, which chooses its source address and leaves the CPU to the proxy.

use std::{
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    sync::{
        LazyLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context as _, bail, ensure};
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::{TcpSocket, TcpStream},
};

/// A random loopback address outside 127.0.0.0/16, which the abuses use.
pub fn choose_client() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random())
}

pub struct Connection {
    server: SocketAddr,
    socket: TcpStream,
}

impl Connection {
    /// Connects from `client` if `server` is on loopback.
    pub async fn open(server: SocketAddr, client: Ipv4Addr) -> anyhow::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        // Without an address, `connect` finds no port that none of the clients' addresses has bound.
        let source = if server.ip().is_loopback() {
            client.into()
        } else {
            let route = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
            route.connect(server).and_then(|()| route.local_addr())?.ip()
        };
        socket.set_reuseaddr(true)?;
        socket.bind(SocketAddr::new(source, 0))?;
        Ok(Self { server, socket: socket.connect(server).await? })
    }

    /// Sends a GET, or a POST if there is a `body`. Fails unless the status is 2xx.
    pub async fn fetch_json<T: DeserializeOwned>(
        &mut self,
        path: &str,
        body: &[u8],
    ) -> anyhow::Result<T> {
        let (method, length) = (if body.is_empty() { "GET" } else { "POST" }, body.len());
        let head = format!(
            "{method} {path} HTTP/1.1\r\nhost: {}\r\ncontent-length: {length}\r\n\r\n",
            self.server
        );
        // A refusal can arrive before the whole body is written.
        let _ = self.socket.write_all_buf(&mut bytes::Buf::chain(head.as_bytes(), body)).await;
        let mut bytes = Vec::with_capacity(1_024);
        loop {
            ensure!(self.socket.read_buf(&mut bytes).await? > 0, "the connection was closed");
            match parse_response(&bytes)? {
                Some((200..300, body)) if path == "/metrics" => {
                    return Ok(serde_json::from_value(str::from_utf8(body)?.into())?);
                }
                Some((200..300, body)) => return Ok(serde_json::from_slice(body)?),
                Some((status, _)) => bail!("status {status}"),
                None => {}
            }
        }
    }
}

/// One request on a new connection.
pub async fn fetch_json<T: DeserializeOwned>(
    server: SocketAddr,
    client: Ipv4Addr,
    path: &str,
    body: &[u8],
    timeout_s: u64,
) -> anyhow::Result<T> {
    let request = async { Connection::open(server, client).await?.fetch_json(path, body).await };
    tokio::time::timeout(Duration::from_secs(timeout_s), request).await?
}

/// A GET over HTTP/2 as a proxy sends it: for a random client, on one connection after the other.
pub async fn forward_request<T: DeserializeOwned>(
    node: SocketAddr,
    path: &str,
) -> anyhow::Result<T> {
    static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);
    static CONNECTIONS: LazyLock<Vec<reqwest::Client>> = LazyLock::new(|| {
        let create_client =
            |_| reqwest::Client::builder().no_proxy().http2_prior_knowledge().build();
        (0..100).flat_map(create_client).collect()
    });
    let client = &CONNECTIONS[REQUEST_COUNT.fetch_add(1, Relaxed) / 250 % CONNECTIONS.len()];
    let request = client
        .get(format!("http://{node}{path}"))
        .header("x-forwarded-for", choose_client().to_string());
    Ok(request
        .send()
        .await?
        .error_for_status()
        .map_err(reqwest::Error::without_url)?
        .json()
        .await?)
}

/// The status code and the body; `None` if `bytes` is incomplete.
fn parse_response(bytes: &[u8]) -> anyhow::Result<Option<(u16, &[u8])>> {
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_length) = response.parse(bytes)? else { return Ok(None) };
    let header =
        response.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let length: usize = str::from_utf8(header.context("no content-length")?.value)?.parse()?;
    Ok(response.code.zip(bytes[head_length..].get(..length)))
}
