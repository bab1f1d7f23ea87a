//! Encodes each handover once. One can have megabytes, and all responses share those bytes.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Extension,
    body::Body,
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use slotfin_types::{Epoch, Handover, ValidatorSets};
use tokio::sync::Mutex;

use crate::{ApiResult, blocking::run_blocking, memory::BufferedBytes};

type EncodedHandover = (Arc<Handover>, Bytes);

pub(crate) struct HandoverJson {
    sets: ValidatorSets,
    /// By the epoch that the handover ends.
    encodings: Arc<Mutex<Vec<EncodedHandover>>>,
}

impl HandoverJson {
    pub(crate) fn new(sets: ValidatorSets) -> Self {
        Self { sets, encodings: Arc::default() }
    }

    /// A response of `prefix`, the array of the handovers from epoch `first` to the known epoch
    /// `last`, and `suffix`.
    pub(crate) async fn build_response(
        &self,
        prefix: Vec<u8>,
        [first, last]: [Epoch; 2],
        suffix: &'static str,
    ) -> ApiResult<Response> {
        let mut encodings = self.encodings.clone().lock_owned().await;
        let mut handovers = self.sets.list_handovers(Epoch(0), last);
        // A smaller proof may have replaced an encoded one.
        let pairs = std::iter::zip(&*encodings, &handovers);
        let valid_count = pairs.take_while(|(cached, held)| Arc::ptr_eq(&cached.0, held)).count();
        let missing = handovers.split_off(valid_count);
        if !missing.is_empty() {
            // The thread holds the lock, so its result is kept even if the client disconnects.
            encodings = run_blocking(move || {
                encodings.truncate(valid_count);
                for handover in missing {
                    let json = serde_json::to_vec(&*handover).expect("all keys are strings");
                    encodings.push((handover, json.into()));
                }
                encodings
            })
            .await?;
        }
        let selected = encodings.iter().take(last.0 as usize).skip(first.0 as usize);
        let items = selected.flat_map(|(_, json)| [Bytes::from(","), json.clone()]).skip(1);
        let buffered_bytes = Extension(BufferedBytes(prefix.len()));
        let mut chunks = vec![Bytes::from(prefix), "[".into()];
        chunks.extend(items.chain(["]".into(), suffix.into()]));
        let length = [(CONTENT_LENGTH, chunks.iter().map(Bytes::len).sum::<usize>())];
        let stream = futures_util::stream::iter(chunks.into_iter().map(Ok::<_, Infallible>));
        Ok((
            [(CONTENT_TYPE, "application/json")],
            length,
            buffered_bytes,
            Body::from_stream(stream),
        )
            .into_response())
    }
}
