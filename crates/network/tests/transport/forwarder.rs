//! A TCP forwarder in front of a node, whose connections a test suspends or closes.

use std::{net::SocketAddr, sync::Arc};

use parking_lot::Mutex;
use tokio::{
    io::copy_bidirectional,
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

    /// Sets `mode` on all open connections but the oldest `skipped_count`.
    pub fn set_mode(&self, skipped_count: usize, mode: Mode) {
        for sender in
            self.connections.lock().iter().filter(|mode| !mode.is_closed()).skip(skipped_count)
        {
            sender.send_replace(mode);
        }
    }
}

async fn forward_bytes(
    mut client: TcpStream,
    mut server: TcpStream,
    mut modes: watch::Receiver<Mode>,
) {
    loop {
        let mode = *modes.borrow_and_update();
        tokio::select! {
            biased;
            Ok(()) = modes.changed(), if mode != Mode::Closed => {}
            _ = copy_bidirectional(&mut client, &mut server), if mode == Mode::Forwarding => return,
            else => return,
        }
    }
}
