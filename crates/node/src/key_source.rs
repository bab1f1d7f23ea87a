//! Where secret keys come from: a file, or the output of a command such as a secret manager's client.

use std::{
    io::{self, IsTerminal as _},
    os::unix::process::CommandExt as _,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context as _, anyhow, bail, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use slotfin_crypto::NodeSecrets;
use slotfin_types::text::decode_text;
use tokio::io::AsyncReadExt as _;

use crate::NodeConfig;

/// Covers the output and the exit of a command.
pub(crate) const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// The limit of a key file.
const MAX_OUTPUT_BYTES: u64 = 16 << 20;

/// A source of the keys of a node or an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeySource {
    /// A key file.
    File(PathBuf),
    /// A program that prints a key file, with its arguments, and its working directory.
    Command(Vec<String>, PathBuf),
}

impl KeySource {
    /// Reads the keys, and blocks meanwhile. No error quotes a command's arguments or output.
    pub fn read_secrets(&self) -> anyhow::Result<NodeSecrets> {
        self.read_with_timeout(COMMAND_TIMEOUT)
    }

    fn read_with_timeout(&self, timeout: Duration) -> anyhow::Result<NodeSecrets> {
        let (program, arguments, directory) = match self {
            Self::File(path) => return Ok(NodeSecrets::read_file(path)?),
            Self::Command(words, directory) => {
                let (program, arguments) = words.split_first().context("it names no program")?;
                (program, arguments, directory)
            }
        };
        let read_output = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let output = runtime.block_on(run_command(program, arguments, directory, timeout))?;
            NodeSecrets::parse_json(&decode_text(&output))
                .map_err(|reason| anyhow!("its output is no key file: {reason}"))
        };
        // A command line that is not split into words has its arguments in `program`.
        let name = (program
            .split_once(|character: char| character.is_whitespace() || character == '='))
        .map_or(program.clone(), |(first_word, _)| format!("{first_word}..."));
        read_output().with_context(|| format!("command {name:?}"))
    }
}

/// The names of the settings of the current and the next keys, each as a file and as a command.
pub(crate) const SETTING_NAMES: [[&str; 2]; 2] =
    [["key_file", "key_command"], ["next_key_file", "next_key_command"]];

impl NodeConfig {
    fn list_key_settings(&self) -> [(&Option<PathBuf>, &Option<Vec<String>>); 2] {
        [(&self.key_file, &self.key_command), (&self.next_key_file, &self.next_key_command)]
    }

    pub(crate) fn check_key_sources(&self) -> anyhow::Result<()> {
        for ((file, command), [file_name, command_name]) in
            self.list_key_settings().into_iter().zip(SETTING_NAMES)
        {
            ensure!(
                file.is_none() || command.is_none(),
                "both {file_name} and {command_name} are set, expected one"
            );
            ensure!(
                command.as_ref().is_none_or(|words| !words.is_empty()),
                "{command_name} is empty, expected a program and its arguments"
            );
        }
        ensure!(
            self.key_file.is_some() || self.key_command.is_some(),
            "missing field `key_file` or `key_command`"
        );
        Ok(())
    }

    /// Makes `key_file`, if it is given, replace both `key_file` and `key_command`.
    pub fn override_key_file(&mut self, key_file: Option<PathBuf>) {
        if key_file.is_some() {
            (self.key_file, self.key_command) = (key_file, None);
        }
    }

    /// The source of the current keys, and then any of the next ones, each with the name of its setting.
    pub(crate) fn list_key_sources(&self) -> Vec<(&'static str, KeySource)> {
        let settings = self.list_key_settings().into_iter().zip(SETTING_NAMES);
        let sources = settings.filter_map(|(setting, [file_name, command_name])| match setting {
            (Some(path), _) => Some((file_name, KeySource::File(path.clone()))),
            (_, words) => Some((
                command_name,
                KeySource::Command(words.clone()?, self.base_directory.clone()),
            )),
        });
        sources.collect()
    }

    /// The current keys, followed by any next ones.
    pub fn read_secrets(&self) -> anyhow::Result<Vec<NodeSecrets>> {
        self.check_key_sources()?;
        let read_source = |(name, source): (&str, KeySource)| {
            source.read_secrets().with_context(|| format!("cannot load {name}"))
        };
        self.list_key_sources().into_iter().map(read_source).collect()
    }
}

/// The standard output. Standard error is discarded, because a trace or a warning may show the keys.
async fn run_command(
    program: &str,
    arguments: &[String],
    directory: &Path,
    timeout: Duration,
) -> anyhow::Result<Vec<u8>> {
    let directory = std::path::absolute(Path::new(".").join(directory))?;
    let mut command =
        Command::new(if program.contains('/') { directory.join(program) } else { program.into() });
    command.args(arguments).current_dir(directory);
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    // A group lets a timeout end the command's children too, but it could not prompt for a passphrase.
    let has_group = !io::stdin().is_terminal();
    if has_group {
        command.process_group(0);
    }
    let mut child = tokio::process::Command::from(command).spawn().context("cannot start it")?;
    let mut stdout =
        child.stdout.take().context("it has no output pipe")?.take(MAX_OUTPUT_BYTES + 1);
    let wait_for_output = async {
        let mut output = Vec::new();
        stdout.read_to_end(&mut output).await?;
        ensure!(
            output.len() as u64 <= MAX_OUTPUT_BYTES,
            "its output exceeds {MAX_OUTPUT_BYTES} bytes"
        );
        match child.wait().await? {
            status if status.success() => Ok(output),
            status => bail!("it failed with {status}; run it by hand to see its messages"),
        }
    };
    let result = tokio::time::timeout(timeout, wait_for_output).await;
    // The child has an id until it is reaped, so no other group has that id.
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        has_group.then(|| kill_process_group(pid, Signal::KILL));
        // A process in uninterruptible sleep would not exit.
        _ = tokio::time::timeout(Duration::from_secs(1), child.kill()).await;
    }
    result.map_err(|_| anyhow!("it did not finish within {timeout:?}, and was killed"))?
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt as _};

    use super::*;

    fn create_source(directory: &Path, words: &[&str]) -> KeySource {
        KeySource::Command(words.iter().map(|word| word.to_string()).collect(), directory.into())
    }

    #[test]
    fn a_command_runs_without_a_shell_in_the_directory_of_the_configuration() {
        let (directory, secrets) = (tempfile::tempdir().unwrap(), NodeSecrets::generate(1));
        let directory = directory.path();
        secrets.write_file(&directory.join("a key; $HOME")).unwrap();
        std::os::unix::fs::symlink("/bin/cat", directory.join("cat")).unwrap();
        fs::set_permissions(directory.join("a key; $HOME"), fs::Permissions::from_mode(0o644))
            .unwrap();
        for program in ["cat", "./cat"] {
            let source = create_source(directory, &[program, "a key; $HOME"]);
            assert_eq!(source.read_secrets().unwrap().get_identity(), secrets.get_identity());
        }
    }

    #[test]
    fn errors_name_the_cause_but_neither_arguments_nor_output() {
        let directory = tempfile::tempdir().unwrap();
        NodeSecrets::generate(0).write_file(&directory.path().join("secret")).unwrap();
        for (words, expected) in [
            (&[][..], "names no program"),
            (&["./absent", "secret"], "cannot start it: No such file"),
            (&["get-key --token secret"], "command \"get-key...\": cannot start it"),
            (&["TOKEN=secret", "get-key"], "command \"TOKEN...\": cannot start it"),
            (&["sh", "-c", "cat secret; echo secret >&2; exit 7"], "exit status: 7"),
            (&["echo", r#"{"format_version": "secret"}"#], "its output is no key file: line 1"),
            (&["true"], "its output is no key file"),
            (&["cat", "/dev/zero"], "its output exceeds"),
        ] {
            let error = create_source(directory.path(), words).read_secrets().err().unwrap();
            let text = format!("{error:#}");
            assert!(text.contains(expected) && !text.contains("secret"), "{text}");
        }
    }

    #[test]
    #[should_panic(expected = "did not finish within")]
    fn known_issue_a_command_may_leave_an_agent_running() {
        let directory = tempfile::tempdir().unwrap();
        NodeSecrets::generate(0).write_file(&directory.path().join("key")).unwrap();
        let source = create_source(directory.path(), &["sh", "-c", "cat key; sleep 100 &"]);
        source.read_with_timeout(Duration::from_secs(3)).unwrap();
    }

    #[test]
    fn a_timeout_also_covers_a_closed_pipe_and_one_that_a_descendant_holds() {
        for script in ["exec sleep 100", "exec sleep 100 >&-", "sleep 100 &"] {
            let source = create_source(Path::new(""), &["sh", "-c", script]);
            let error = source.read_with_timeout(Duration::from_millis(200)).err().unwrap();
            assert!(format!("{error:#}").contains("did not finish within 200ms"), "{error:#}");
        }
    }
}
