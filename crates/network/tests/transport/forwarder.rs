//! A TCP forwarder in front of a node, whose connections a test suspends or closes.

use std::{net::SocketAddr, sync::Arc};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _, copy, copy_bidirectional},
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
    sync::watch,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Forwarding,
    /// Keeps both sockets open, and forwards nothing.
    Silent,
    Closed,
    /// Forwards a handshake without its last message, so that only the dialer completes it.
    VerdictWithheld,
}

pub struct Forwarder {
    pub address: SocketAddr,
    /// The mode of the connections that arrive from now on.
    pub initial_mode: Arc<Mutex<Mode>>,
    /// The mode of each open connection, oldest first.
    connections: Arc<Mutex<Vec<watch::Sender<Mode>>>>,
    _runtime: Runtime,
}

impl Forwarder {
    pub fn new(target: SocketAddr, initial_mode: Mode) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        let (initial_mode, connections) =
            (Arc::new(Mutex::new(initial_mode)), Arc::new(Mutex::new(Vec::new())));
        let (next_mode, senders) = (initial_mode.clone(), connections.clone());
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let Ok(server) = TcpStream::connect(target).await else { continue };
                let (sender, mode) = watch::channel(*next_mode.lock());
                senders.lock().push(sender);
                tokio::spawn(forward_bytes(client, server, mode));
            }
        });
        Self { address, initial_mode, connections, _runtime: runtime }
    }

    pub fn count_connections(&self) -> usize {
        self.connections.lock().iter().filter(|mode| !mode.is_closed()).count()
    }

    pub fn count_silent_connections(&self) -> usize {
        self.connections.lock().iter().filter(|mode| *mode.borrow() == Mode::Silent).count()
    }

    /// Sets `mode` on all open connections but the oldest `skipped_count`.
    pub fn set_mode(&self, skipped_count: usize, mode: Mode) {
        for sender in
            self.connections.lock().iter().filter(|mode| !mode.is_closed()).skip(skipped_count)
        {
            sender.send_replace(mode);
        }
    }
}

async fn withhold_verdict(client: &mut TcpStream, server: &mut TcpStream) -> std::io::Result<()> {
    /// A TLS record with one byte of plaintext.
    const VERDICT_RECORD_BYTES: usize = 23;
    let ((mut client_input, mut client_output), (mut server_input, mut server_output)) =
        (client.split(), server.split());
    let forward_until_verdict = async {
        let mut buffer = [0; 4_096];
        loop {
            match client_input.peek(&mut buffer).await? {
                0 => return Ok(()),
                VERDICT_RECORD_BYTES => std::future::pending().await,
                byte_count => {
                    client_input.read_exact(&mut buffer[..byte_count]).await?;
                    server_output.write_all(&buffer[..byte_count]).await?;
                }
            }
        }
    };
    tokio::select! {
        result = forward_until_verdict => result,
        result = copy(&mut server_input, &mut client_output) => result.map(drop),
    }
}

async fn forward_bytes(
    mut client: TcpStream,
    mut server: TcpStream,
    mut modes: watch::Receiver<Mode>,
) {
    loop {
        let mode = *modes.borrow_and_update();
        let forward = async {
            match mode {
                Mode::Forwarding => drop(copy_bidirectional(&mut client, &mut server).await),
                Mode::VerdictWithheld => drop(withhold_verdict(&mut client, &mut server).await),
                Mode::Silent => std::future::pending().await,
                Mode::Closed => {}
            }
        };
        tokio::select! {
            biased;
            Ok(()) = modes.changed(), if mode != Mode::Closed => {}
            () = forward => return,
        }
    }
}
