//! Starts and stops the server's threads.

use std::{io, sync::Arc, time::Duration};

use tokio::{net::TcpListener, runtime};

use crate::{
    ApiConfig, Backend,
    connection::accept_connections,
    latency::observe_latencies,
    state::{ApiState, SharedState},
};

/// The time that requests in progress get to finish at shutdown.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_CLIENT_CLEANUP_PERIOD: Duration = Duration::from_secs(10);
const LISTEN_BACKLOG: i32 = 4_096;

/// A running HTTP server. Dropping it ends streams and waits, lets other requests finish, and
/// stops its threads.
pub struct ApiServer {
    state: SharedState,
    thread: Option<std::thread::JoinHandle<()>>,
}

impl ApiServer {
    /// Serves `backend` on `listener`, which the caller has bound to `config.listen`.
    pub fn start(
        config: ApiConfig,
        listener: std::net::TcpListener,
        backend: Arc<dyn Backend>,
    ) -> io::Result<Self> {
        let core_count = std::thread::available_parallelism()?.get();
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(core_count.min(config.max_threads.get() as usize))
            .thread_name("api")
            .enable_all()
            .build()?;
        // The standard library's backlog of 128 drops connections when thousands of streams resume.
        socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        listener.set_nonblocking(true)?;
        let listener = {
            let _context = runtime.enter();
            TcpListener::from_std(listener)?
        };
        let state = Arc::new(ApiState::new(config, backend).map_err(io::Error::other)?);
        let server = run_server(state.clone(), listener);
        let thread =
            std::thread::Builder::new().name("api-accept".to_owned()).spawn(move || {
                runtime.block_on(server);
                runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
            })?;
        Ok(Self { state, thread: Some(thread) })
    }
}

impl Drop for ApiServer {
    fn drop(&mut self) {
        self.state.begin_shutdown();
        if self.thread.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the API server's thread panicked");
        }
    }
}

async fn run_server(state: SharedState, listener: TcpListener) {
    let mut is_stopping = state.is_stopping.subscribe();
    let remove_idle_clients = async {
        loop {
            tokio::time::sleep(IDLE_CLIENT_CLEANUP_PERIOD).await;
            state.limits.remove_idle_clients();
        }
    };
    tokio::select! {
        _ = is_stopping.wait_for(|is_stopping| *is_stopping) => {}
        () = accept_connections(&state, listener) => {}
        () = state.publish_changes() => {}
        () = observe_latencies(&state) => {}
        () = remove_idle_clients => {}
    }
    drop(is_stopping);
    let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, state.is_stopping.closed()).await;
}
