//! Passes a handover proof between two nodes that cannot have a session, because the one in the
//! earlier epoch does not know the current identities. The proof authenticates itself.

use std::{collections::HashMap, sync::Arc, time::Duration};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use slotfin_types::{Handover, NodeIdentity, Packet};
use ssz::{Decode as _, Encode as _};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    sync::Semaphore,
    time::Instant,
};

use crate::{error::ConnectionError, tls::TlsStream};

/// Bounds the upload that the holder of a retired key can cause.
const MIN_SEND_INTERVAL: Duration = Duration::from_secs(1);
/// All peers offer the same proof at once, and it may have megabytes.
const MAX_CONCURRENT_DOWNLOADS: usize = 2;

pub(crate) struct HandoverExchange {
    send_times: Mutex<HashMap<NodeIdentity, Instant>>,
    downloads: Semaphore,
    inbox: Sender<Arc<Handover>>,
}

impl HandoverExchange {
    pub fn new() -> (Self, Receiver<Arc<Handover>>) {
        let (inbox, receiver) = crossbeam_channel::bounded(MAX_CONCURRENT_DOWNLOADS);
        let downloads = Semaphore::new(MAX_CONCURRENT_DOWNLOADS);
        (Self { send_times: Mutex::default(), downloads, inbox }, receiver)
    }

    pub async fn send_handover(
        &self,
        stream: &mut TlsStream,
        recipient: NodeIdentity,
        handover: &Handover,
    ) -> std::io::Result<()> {
        {
            let mut send_times = self.send_times.lock();
            if send_times.get(&recipient).is_some_and(|time| time.elapsed() < MIN_SEND_INTERVAL) {
                return Ok(());
            }
            send_times.insert(recipient, Instant::now());
        }
        stream.write_all(&handover.as_ssz_bytes()).await?;
        stream.shutdown().await
    }

    pub async fn receive_handover(&self, stream: &mut TlsStream) -> Result<(), ConnectionError> {
        // A peer that sends nothing holds no permit.
        let mut bytes = vec![stream.read_u8().await?];
        let Ok(_permit) = self.downloads.try_acquire() else { return Ok(()) };
        stream.take(Packet::MAX_CHAIN_BODY_BYTES as u64).read_to_end(&mut bytes).await?;
        let handover =
            Handover::from_ssz_bytes(&bytes).map_err(|_| ConnectionError::MalformedHandshake)?;
        self.inbox.try_send(Arc::new(handover)).ok();
        Ok(())
    }
}
