//! Moves records between machines: a host or a generator serves its files read-only, and the client
//! appends what is new in them to its own.

use std::{collections::HashMap, sync::Arc};

use anyhow::anyhow;
use axum::{Router, extract::Path, http::StatusCode, routing::get};

use super::{BINARY_FILES, OBSERVATIONS_FILE, Record, Recorder};

fn iter_file_names() -> impl Iterator<Item = &'static str> {
    BINARY_FILES.into_iter().chain([OBSERVATIONS_FILE])
}

fn format_path(file_name: &str, offset: impl std::fmt::Display) -> String {
    format!("/v1/records/{file_name}/{offset}")
}

/// The routes that answer with the whole records of a file after a byte offset.
pub(crate) fn create_record_routes(recorder: &Arc<Recorder>) -> Router {
    iter_file_names().fold(Router::new(), |router, file_name| {
        let recorder = recorder.clone();
        let read_records = async move |Path(offset)| {
            tokio::task::block_in_place(|| recorder.read_bytes(file_name, offset))
                .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))
        };
        router.route(&format_path(file_name, "{offset}"), get(read_records))
    })
}

/// How much of another machine's records has been copied.
#[derive(Default)]
pub(crate) struct RecordCopier {
    offsets: tokio::sync::Mutex<HashMap<&'static str, usize>>,
}

impl RecordCopier {
    /// Appends the new bytes of one file to `recorder`, and returns them. A failure copies nothing.
    async fn copy_file(
        &self,
        file_name: &'static str,
        recorder: &Recorder,
        fetch_bytes: impl AsyncFn(String) -> anyhow::Result<Vec<u8>>,
    ) -> anyhow::Result<Vec<u8>> {
        let mut offsets = self.offsets.lock().await;
        let offset = offsets.entry(file_name).or_default();
        let bytes = fetch_bytes(format_path(file_name, *offset)).await?;
        *offset += bytes.len();
        recorder.append_bytes(file_name, bytes.clone());
        Ok(bytes)
    }

    /// Copies and returns the new records of one type. `fetch_bytes` gets a path of the machine.
    pub(crate) async fn copy_records<T: Record>(
        &self,
        recorder: &Recorder,
        fetch_bytes: impl AsyncFn(String) -> anyhow::Result<Vec<u8>>,
    ) -> anyhow::Result<Vec<T>> {
        let bytes = self.copy_file(T::FILE_NAME, recorder, fetch_bytes).await?;
        let records = bytes.chunks(<T as ssz::Decode>::ssz_fixed_len()).map(T::from_ssz_bytes);
        records.collect::<Result<_, _>>().map_err(|error| anyhow!("invalid record: {error:?}"))
    }

    /// Copies the new records of every type.
    pub(crate) async fn copy_all(
        &self,
        recorder: &Recorder,
        fetch_bytes: impl AsyncFn(String) -> anyhow::Result<Vec<u8>>,
    ) -> anyhow::Result<()> {
        for file_name in iter_file_names() {
            self.copy_file(file_name, recorder, &fetch_bytes).await?;
        }
        Ok(())
    }
}
