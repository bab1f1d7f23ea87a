//! Appends records on a thread of its own, so that a busy disk does not delay requests.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufWriter, Write as _},
    path::Path,
    thread::JoinHandle,
};

use anyhow::{Context as _, anyhow};
use crossbeam_channel::Sender;
use parking_lot::Mutex;

use super::{BINARY_FILES, BINARY_HEADER, OBSERVATIONS_FILE, Observation, RUN_FILE, Record};
use crate::files::{create_directory, ignore_not_found};

/// Several seconds of messages. A full queue blocks the clients rather than losing a record.
const QUEUE_CAPACITY: usize = 1 << 16;
const BUFFER_BYTES: usize = 1 << 20;

enum Message {
    Append(&'static str, Vec<u8>),
    Finish,
}

/// Writes the record files. The default value discards everything.
#[derive(Default)]
pub(crate) struct Recorder {
    sender: Option<Sender<Message>>,
    thread: Mutex<Option<JoinHandle<io::Result<()>>>>,
}

impl Recorder {
    /// Creates the files in `directory`, replacing those of an earlier run.
    pub(crate) fn create(directory: &Path) -> anyhow::Result<Self> {
        create_directory(directory)?;
        if directory.join(OBSERVATIONS_FILE).exists() {
            eprintln!("replacing the records of an earlier run in {}", directory.display());
        }
        Self::start_thread(directory)
            .with_context(|| format!("cannot create the records in {}", directory.display()))
    }

    fn start_thread(directory: &Path) -> io::Result<Self> {
        ignore_not_found(std::fs::remove_file(directory.join(RUN_FILE)))?;
        let mut files = HashMap::new();
        for name in BINARY_FILES.into_iter().chain([OBSERVATIONS_FILE]) {
            let file = File::create(directory.join(name))?;
            files.insert(name, BufWriter::with_capacity(BUFFER_BYTES, file));
        }
        let (sender, receiver) = crossbeam_channel::bounded(QUEUE_CAPACITY);
        let thread = std::thread::Builder::new().name("recorder".to_owned()).spawn(move || {
            while let Ok(Message::Append(name, bytes)) = receiver.recv() {
                files.get_mut(name).expect("each record type has a file").write_all(&bytes)?;
            }
            files.values_mut().try_for_each(BufWriter::flush)
        })?;
        let recorder = Self { sender: Some(sender), thread: Mutex::new(Some(thread)) };
        for name in BINARY_FILES {
            recorder.append_bytes(name, BINARY_HEADER.to_vec());
        }
        Ok(recorder)
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.sender.is_some()
    }

    fn append_bytes(&self, file_name: &'static str, bytes: Vec<u8>) {
        if let Some(sender) = self.sender.as_ref().filter(|_| !bytes.is_empty()) {
            // The thread ends at `finish`, or at a write error, which `finish` returns.
            let _ = sender.send(Message::Append(file_name, bytes));
        }
    }

    pub(crate) fn append_records<T: Record>(&self, records: impl IntoIterator<Item = T>) {
        let mut bytes = Vec::new();
        records.into_iter().for_each(|record| record.ssz_append(&mut bytes));
        self.append_bytes(T::FILE_NAME, bytes);
    }

    pub(crate) fn append_observation(&self, observation: Observation) {
        let mut line = serde_json::to_vec(&observation).expect("an observation has no map keys");
        line.push(b'\n');
        self.append_bytes(OBSERVATIONS_FILE, line);
    }

    /// Flushes the files. Later records are discarded.
    pub(crate) fn finish(&self) -> anyhow::Result<()> {
        let (Some(sender), Some(thread)) = (&self.sender, self.thread.lock().take()) else {
            return Ok(());
        };
        let _ = sender.send(Message::Finish);
        let result = thread.join().map_err(|_| anyhow!("the recorder thread panicked"))?;
        result.context("cannot write the records")
    }
}
