//! Reports an invalid command line: without the passwords in it, and also as JSON with `--json`.

use std::io::Write as _;

use serde_json::json;

/// Prints `error`, which parsing this process's arguments as `P` gave, and exits with its code.
pub fn exit_with_error<P: clap::Parser>(error: clap::Error) -> ! {
    // An error quotes any part of an argument, so it is produced again from redacted ones.
    let arguments = Vec::from_iter(
        std::env::args_os().map(|argument| redact_credentials(&argument.to_string_lossy())),
    );
    let error = P::try_parse_from(&arguments).err().unwrap_or(clap::Error::new(error.kind()));
    if error.use_stderr() && arguments.iter().any(|argument| argument == "--json") {
        let text = error.to_string();
        let message = text.trim_start_matches("error: ").split("\n\n").next();
        let object = json!({ "error": { "code": "malformed", "message": message } });
        let _ = writeln!(std::io::stdout(), "{object}");
    }
    error.exit()
}

/// Replaces the text between the first `:` or `://` of `argument` and its last `@`.
fn redact_credentials(argument: &str) -> String {
    let parts =
        argument.split_once(':').and_then(|(start, rest)| Some((start, rest.rsplit_once('@')?)));
    let Some((start, (secret, location))) = parts else { return argument.to_owned() };
    let slashes = if secret.starts_with("//") { "//" } else { "" };
    format!("{start}:{slashes}***@{location}")
}
