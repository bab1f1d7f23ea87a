//! Appends records on a thread of its own, so that a busy disk does not delay requests.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufWriter, Read as _, Seek as _, SeekFrom, Write as _},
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
    /// Asks for the bytes of a file after an offset.
    Read(&'static str, u64, Sender<Vec<u8>>),
    Finish,
}

/// The bytes of `file` after `offset`. Its position stays at its end.
fn read_suffix(file: &mut BufWriter<File>, offset: u64) -> io::Result<Vec<u8>> {
    let (length, mut bytes) = (file.stream_position()?, Vec::new());
    file.seek(SeekFrom::Start(offset.min(length)))?;
    file.get_mut().read_to_end(&mut bytes)?;
    Ok(bytes)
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
            let file = File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(true)
                .open(directory.join(name))?;
            files.insert(name, BufWriter::with_capacity(BUFFER_BYTES, file));
        }
        let (sender, receiver) = crossbeam_channel::bounded(QUEUE_CAPACITY);
        let thread = std::thread::Builder::new().name("recorder".to_owned()).spawn(move || {
            const INVARIANT: &str = "each record type has a file";
            for message in receiver {
                match message {
                    Message::Append(name, bytes) => {
                        files.get_mut(name).expect(INVARIANT).write_all(&bytes)?
                    }
                    Message::Read(name, offset, reply) => {
                        let _ =
                            reply.send(read_suffix(files.get_mut(name).expect(INVARIANT), offset)?);
                    }
                    Message::Finish => break,
                }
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

    /// The records in `file_name` after the first `offset` bytes of records.
    pub(super) fn read_bytes(
        &self,
        file_name: &'static str,
        offset: u64,
    ) -> anyhow::Result<Vec<u8>> {
        let header_bytes = if file_name == OBSERVATIONS_FILE { 0 } else { BINARY_HEADER.len() };
        let (reply_sender, reply) = crossbeam_channel::bounded(1);
        let message =
            Message::Read(file_name, offset.saturating_add(header_bytes as u64), reply_sender);
        let sent = self.sender.as_ref().and_then(|sender| sender.send(message).ok());
        sent.and_then(|()| reply.recv().ok()).context("cannot write the records")
    }

    pub(super) fn append_bytes(&self, file_name: &'static str, bytes: Vec<u8>) {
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
