//! Writes a file whose path the user gave, without destroying what a mistyped path names.

use std::{
    fs::{self, File, Permissions},
    io::{self, Read as _, Write as _},
    os::unix::fs::{FileTypeExt as _, PermissionsExt as _},
    path::Path,
};

use anyhow::{Context as _, ensure};
use slotfin_types::{directories::sync_parent_directory, text::decode_text};

/// Above the size of every file that a command writes here.
const MAX_INSPECTED_BYTES: u64 = 1 << 28;

/// Atomically and durably writes `text` to `path`. An existing file is replaced only if it is empty
/// or if `is_superseded` accepts its text; `description` names such a file in the error.
pub fn write_output_file(
    path: &Path,
    text: &str,
    description: &str,
    is_superseded: impl FnOnce(&str) -> bool,
) -> anyhow::Result<()> {
    let write_text = || {
        let metadata = match fs::metadata(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let file = write_temporary_file(path, text, Permissions::from_mode(0o666))?;
                file.persist_noclobber(path).map_err(io::Error::from)?;
                return Ok(sync_parent_directory(path)?);
            }
            result => result?,
        };
        if metadata.file_type().is_fifo() || metadata.file_type().is_char_device() {
            return Ok(fs::write(path, text)?);
        }
        let mut bytes = Vec::new();
        File::open(path)?.take(MAX_INSPECTED_BYTES).read_to_end(&mut bytes)?;
        ensure!(
            bytes.is_empty() || is_superseded(&decode_text(&bytes)),
            "it exists and is not {description}, so it is not overwritten; choose another path"
        );
        let target = path.canonicalize()?;
        let file = write_temporary_file(&target, text, metadata.permissions())?;
        file.persist(&target).map_err(io::Error::from)?;
        Ok(sync_parent_directory(&target)?)
    };
    write_text().with_context(|| format!("cannot write {}", path.display()))
}

fn write_temporary_file(
    target: &Path,
    text: &str,
    permissions: Permissions,
) -> io::Result<tempfile::NamedTempFile> {
    let directory = target.parent().unwrap_or(target);
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file)
}
