//! Reads the files of an archive from a directory or a static HTTP server.

use std::{
    error::Error,
    io::{self, ErrorKind, Read},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, bail, ensure};
use reqwest::{StatusCode, blocking::Client, header::RANGE};
use slotfin_chain::ChainConfig;
use slotfin_client::{normalize_url, redact_url};
use slotfin_storage::{Archive, ArchiveSource, RealDisk, StorageError};
use slotfin_types::Hash;

/// A server may be silent for this long, and may take this long plus the time of the bytes that it has
/// sent at `MIN_BYTES_PER_MS`.
const BASE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_MS: u64 = 100;
const READ_BUFFER_BYTES: usize = 64 << 10;

struct HttpSource {
    /// `reqwest` turns the credentials in it into an `Authorization` header.
    secret_url: String,
    http: Client,
}

/// The base URL if `location` is one, and `None` for a directory.
fn parse_url(location: &str) -> anyhow::Result<Option<String>> {
    ensure!(!location.trim().is_empty(), "it is empty, expected a URL or a directory");
    // `user:password@host` would be a directory, which errors quote.
    let has_credentials = (location.split_once(':'))
        .is_some_and(|(user, rest)| !user.contains('/') && rest.contains('@'));
    match (location.contains("://") || has_credentials).then(|| normalize_url(location)).transpose()
    {
        Ok(url) => Ok(url),
        // The error omits `location`: in an invalid URL, any part may be the password.
        Err(_) => bail!(
            "the URL is invalid, expected http(s)://[user:password@]host[:port]/path or a directory"
        ),
    }
}

/// Fails unless each of `archive_urls` is a URL or a directory.
pub(crate) fn check_locations(config: &ChainConfig) -> anyhow::Result<()> {
    config.archive_urls.iter().enumerate().try_for_each(|(index, location)| {
        parse_url(location).map(drop).with_context(|| format!("chain.archive_urls[{index}]"))
    })
}

/// Makes the directories among `archive_urls` relative to `base_directory`.
pub(crate) fn resolve_locations(base_directory: &Path, config: &mut ChainConfig) {
    for location in config.archive_urls.iter_mut().filter(|it| matches!(parse_url(it), Ok(None))) {
        *location = base_directory.join(&location).to_string_lossy().into_owned();
    }
}

/// Opens the archive at `location`, a URL or a directory. It must be of `chain_id`, if that is given.
/// This and all reads of the archive block.
pub fn open_archive(location: &str, chain_id: Option<Hash>) -> anyhow::Result<Archive> {
    let source: Box<dyn ArchiveSource> = match parse_url(location)? {
        Some(secret_url) => {
            let builder = Client::builder()
                .timeout(BASE_TIMEOUT)
                .no_proxy()
                .redirect(reqwest::redirect::Policy::none());
            Box::new(HttpSource { secret_url, http: builder.build()? })
        }
        None => Box::new(Arc::new(RealDisk::new(location))),
    };
    Ok(Archive::open(source, chain_id)?)
}

/// The innermost cause, which has no URL.
fn describe_cause(error: &(dyn Error + 'static)) -> io::Error {
    let causes = std::iter::successors(Some(error), |&cause| cause.source());
    io::Error::other(causes.last().unwrap_or(error).to_string())
}

/// Reads `body` to its end, unless it arrives below the minimum rate.
fn read_body(mut body: impl Read, get_elapsed: impl Fn() -> Duration) -> io::Result<Vec<u8>> {
    let (mut bytes, mut buffer) = (Vec::new(), vec![0; READ_BUFFER_BYTES]);
    loop {
        match body.read(&mut buffer).map_err(|error| describe_cause(&error))? {
            0 => return Ok(bytes),
            count => bytes.extend(&buffer[..count]),
        }
        if get_elapsed()
            > BASE_TIMEOUT + Duration::from_millis(bytes.len() as u64 / MIN_BYTES_PER_MS)
        {
            let description =
                format!("timed out: the server sends less than {MIN_BYTES_PER_MS} kB/s");
            return Err(io::Error::new(ErrorKind::TimedOut, description));
        }
    }
}

impl HttpSource {
    /// Up to `max_length` bytes from `offset`, or from the start with no `Range` header.
    fn fetch_bytes(
        &self,
        path: &str,
        offset: Option<u64>,
        max_length: usize,
    ) -> io::Result<Vec<u8>> {
        let (start, mut request) =
            (Instant::now(), self.http.get(format!("{}/{path}", self.secret_url)));
        if let Some(offset) = offset {
            request =
                request.header(RANGE, format!("bytes={offset}-{}", offset + max_length as u64 - 1));
        }
        let response = request.send().map_err(|error| describe_cause(&error.without_url()))?;
        match (response.status(), offset) {
            (StatusCode::OK, None) | (StatusCode::PARTIAL_CONTENT, Some(_)) => {
                read_body(response.take(max_length as u64), || start.elapsed())
            }
            (StatusCode::RANGE_NOT_SATISFIABLE, Some(_)) => Ok(Vec::new()),
            (StatusCode::OK, Some(_)) => Err(io::Error::other(
                "the server ignores the Range header; use one that supports it, such as Caddy or nginx",
            )),
            (status, _) => {
                let kind = if status == StatusCode::NOT_FOUND {
                    ErrorKind::NotFound
                } else {
                    ErrorKind::Other
                };
                Err(io::Error::new(kind, format!("HTTP status {status}")))
            }
        }
    }

    fn add_context(
        &self,
        path: &str,
        result: io::Result<Vec<u8>>,
    ) -> Result<Vec<u8>, StorageError> {
        result.map_err(|cause| StorageError::Io {
            operation: "read",
            path: self.describe_path(path),
            cause,
        })
    }
}

impl ArchiveSource for HttpSource {
    fn describe_path(&self, path: &str) -> PathBuf {
        format!("{}/{path}", redact_url(&self.secret_url)).into()
    }

    fn read_range(&self, path: &str, offset: u64, length: usize) -> Result<Vec<u8>, StorageError> {
        let check_length = |bytes: Vec<u8>| {
            let description = || format!("truncated: expected {length} bytes at offset {offset}");
            (bytes.len() == length)
                .then_some(bytes)
                .ok_or_else(|| io::Error::new(ErrorKind::UnexpectedEof, description()))
        };
        self.add_context(path, self.fetch_bytes(path, Some(offset), length).and_then(check_length))
    }

    fn read_file(&self, path: &str, max_length: usize) -> Result<Vec<u8>, StorageError> {
        self.add_context(path, self.fetch_bytes(path, None, max_length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_any_size_may_arrive_at_the_minimum_rate() {
        let read_at_rate = |bytes_per_ms: u64| {
            let read_count = std::cell::Cell::new(0);
            let get_elapsed = || {
                read_count.set(read_count.get() + 1);
                Duration::from_millis(read_count.get() * READ_BUFFER_BYTES as u64 / bytes_per_ms)
            };
            read_body(io::repeat(0).take(32 << 20), get_elapsed).map(|bytes| bytes.len())
        };
        assert_eq!(read_at_rate(MIN_BYTES_PER_MS).unwrap(), 32 << 20);
        assert_eq!(read_at_rate(MIN_BYTES_PER_MS / 2).unwrap_err().kind(), ErrorKind::TimedOut);
    }
}
