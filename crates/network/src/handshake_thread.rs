//! Runs TLS handshakes apart from the established connections. After a heal, thousands are due at
//! once, and on a shared thread each packet would wait behind seconds of them.

use std::io;

use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
    task::JoinSet,
};

/// The thread ends when this is dropped.
pub(crate) struct HandshakeThread {
    runtime: Handle,
    _stop_sender: oneshot::Sender<()>,
}

impl HandshakeThread {
    pub fn new() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().build()?;
        let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
        let builder = std::thread::Builder::new().name("handshake".into());
        builder.spawn(move || runtime.block_on(stop_receiver))?;
        Ok(Self { runtime: handle, _stop_sender: stop_sender })
    }

    /// Polls `handshake` on this thread. Its socket stays registered with the caller's runtime.
    /// Dropping the returned future cancels the handshake.
    pub async fn run_handshake<T: Send + 'static>(
        &self,
        handshake: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let mut task = JoinSet::new();
        task.spawn_on(handshake, &self.runtime);
        task.join_next().await.ok_or(io::ErrorKind::Interrupted)??
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_busy_handshake_does_not_block_its_caller_and_is_cancelled_with_it() {
        let thread = HandshakeThread::new().unwrap();
        let (start_sender, mut start_receiver) = tokio::sync::mpsc::unbounded_channel();
        let (resume_sender, resume_receiver) = std::sync::mpsc::channel();
        let handshake = thread.run_handshake::<()>(async move {
            start_sender.send(()).unwrap();
            resume_receiver.recv_timeout(std::time::Duration::from_secs(60)).unwrap();
            std::future::pending().await
        });
        tokio::select! {
            result = handshake => panic!("the handshake ended with {result:?}"),
            _ = start_receiver.recv() => resume_sender.send(()).unwrap(),
        }
        assert_eq!(start_receiver.recv().await, None);
    }
}
