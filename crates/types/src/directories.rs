//! Makes directory entries durable. The fsync of a new or renamed file does not persist its name.

use std::{
    fs::{DirBuilder, File},
    io,
    os::unix::fs::DirBuilderExt as _,
    path::Path,
};

/// Persists the creation or the rename of `path`.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

/// Durably creates `path` and its ancestors where they are missing.
pub fn create_directories(path: &Path) -> io::Result<()> {
    create_directories_with_mode(path, 0o777)
}

/// Like [`create_directories`], with `mode` before the umask.
pub fn create_directories_with_mode(path: &Path, mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let new_count = path.ancestors().take_while(|ancestor| !ancestor.is_dir()).count();
    DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    path.ancestors().take(new_count).try_for_each(sync_parent_directory)
}
