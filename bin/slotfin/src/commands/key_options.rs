//! The option by which a command takes its secret key from another program.

use std::path::PathBuf;

use slotfin_node::KeySource;

/// An alternative to a key file.
#[derive(clap::Args)]
pub struct KeyCommandOption {
    /// Run this program, which prints a key file, in place of reading one; it takes all further arguments
    #[arg(long, value_name = "PROGRAM", num_args = 1.., allow_hyphen_values = true, conflicts_with = "key")]
    key_command: Option<Vec<String>>,
}

impl KeyCommandOption {
    /// The command, or else `key_file`.
    pub fn select_source(&self, key_file: Option<&PathBuf>) -> Option<KeySource> {
        let command =
            self.key_command.clone().map(|words| KeySource::Command(words, PathBuf::new()));
        command.or(key_file.cloned().map(KeySource::File))
    }
}
