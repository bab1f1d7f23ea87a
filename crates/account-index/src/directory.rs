//! The directory of the database. A database that has panicked stays open, and may still write to its
//! path, so its successor gets the next generation's.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

const DATABASE_NAME: &str = "database";

fn format_path(index_directory: &Path, generation: u32) -> PathBuf {
    match generation {
        0 => index_directory.join(DATABASE_NAME),
        _ => index_directory.join(format!("{DATABASE_NAME}.{generation}")),
    }
}

/// The directories of all generations, and a discarded one.
fn list_databases(index_directory: &Path) -> io::Result<Vec<PathBuf>> {
    fs::create_dir_all(index_directory)?;
    let paths = fs::read_dir(index_directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.file_stem().is_some_and(|stem| stem == DATABASE_NAME));
    Ok(paths)
}

fn read_generation(index_directory: &Path) -> io::Result<u32> {
    let paths = list_databases(index_directory)?;
    Ok(paths.iter().filter_map(|path| path.extension()?.to_str()?.parse().ok()).fold(0, u32::max))
}

/// Creates the directory of the latest generation if it is absent, and removes the others.
pub(crate) fn prepare_database(index_directory: &Path) -> io::Result<PathBuf> {
    let directory = format_path(index_directory, read_generation(index_directory)?);
    fs::create_dir_all(&directory)?;
    for path in list_databases(index_directory)?.iter().filter(|path| **path != directory) {
        let _ = fs::remove_dir_all(path);
    }
    Ok(directory)
}

/// Replaces the database with an empty directory. `is_open` says whether it could not be closed.
pub(crate) fn discard_database(index_directory: &Path, is_open: bool) -> io::Result<()> {
    let generation = read_generation(index_directory)?;
    let directory = format_path(index_directory, generation);
    if is_open {
        fs::create_dir(format_path(index_directory, generation.saturating_add(1)))?;
    } else {
        // A partly removed directory must not pass for an index.
        fs::rename(&directory, directory.with_extension("discarded"))?;
        fs::create_dir(directory)?;
    }
    prepare_database(index_directory).map(drop)
}
