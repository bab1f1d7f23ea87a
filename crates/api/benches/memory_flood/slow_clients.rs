//! Clients that hold the server's buffers. They use several loopback addresses, so that the limits
//! for one client do not stop them.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::{TcpSocket, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::Run;

/// Each connection is replaced after this time, which is below the server's timeouts.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(25);
const SLOW_READER_COUNT: u32 = 6;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum StallKind {
    /// 8,000 event streams that are never read.
    Streams,
    /// 12,000 request heads of 60 KB without an end.
    Headers,
}

async fn send_request(address: SocketAddr, index: u32, request: &str) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind(([127, 0, 0, 2 + (index % 8) as u8], 0).into())?;
    let mut stream = socket.connect(address).await?;
    stream.write_all(request.as_bytes()).await?;
    Ok(stream)
}

/// Runs until the process is killed.
pub async fn hold_connections(address: SocketAddr, kind: StallKind) {
    let (count, request): (u32, &str) = match kind {
        StallKind::Streams => (8_000, "GET /v1/events HTTP/1.1\r\n\r\n"),
        StallKind::Headers => {
            (12_000, format!("GET / HTTP/1.1\r\nx: {}", "x".repeat(60_000)).leak())
        }
    };
    let hold_connection = |index| async move {
        sleep(CONNECTION_LIFETIME * index / count).await;
        loop {
            let _stream =
                tokio::join!(send_request(address, index, request), sleep(CONNECTION_LIFETIME));
        }
    };
    JoinSet::<()>::from_iter((0..count).map(hold_connection)).join_all().await;
}

/// Reads random old blocks at 100 KB/s each.
pub async fn read_old_blocks(run: Arc<Run>, address: SocketAddr) -> anyhow::Result<()> {
    try_join_all((0..SLOW_READER_COUNT).map(|index| run_slow_reader(&run, address, index)))
        .await
        .map(drop)
}

async fn run_slow_reader(run: &Run, address: SocketAddr, index: u32) -> anyhow::Result<()> {
    loop {
        sleep(Duration::from_secs(1)).await;
        let height = rand::random_range(0..=run.fetch_status().await?.finalized.height.0);
        let read_slowly = async {
            let request = format!("GET /v1/events?from_height={height} HTTP/1.1\r\n\r\n");
            let (mut stream, mut buffer) =
                (send_request(address, index, &request).await?, vec![0; 10_000]);
            while stream.read(&mut buffer).await? > 0 {
                sleep(Duration::from_millis(100)).await;
            }
            io::Result::Ok(())
        };
        // The server may refuse or evict a slow reader.
        let _ = timeout(CONNECTION_LIFETIME, read_slowly).await;
    }
}
