# Exported balances, and keys from a command

## Balances

A network that must start over, or an auditor, needs the balances at one verified block. The API gives one account at a time, each at another height.

A snapshot's own root proves nothing, and a header commits only to its parent's state. So the command never uses a snapshot at the tip: it starts from a
lower one, or from genesis, executes each block with its state root checked, and verifies the signatures of the tip's proof. Reusing the node's start-up
was rejected, because that prunes, repairs and removes files, and the source may be a backup.

One file with all accounts would be wrong in a new genesis: a stolen key that was replaced by signers, or frozen, would own its balance again, and
an invalid key makes `genesis` refuse the file. Those accounts go to `restricted.csv`, which is written first, so that `balances.csv` never exists alone.

## Key commands

Keys were plaintext files. `key_command` lets any secret manager supply them, without a client library for each.

| Question | Choice | Rejected |
|---|---|---|
| Error output | Discarded; the error names the program and its exit status | Logging it helps with a failed login, but `set -x` or a debug flag prints the key there. |
| A command that hangs | Its process group is killed after 30 s. The timeout covers the pipe and the exit, since a descendant can hold one open without the other. | Killing only the child leaves the children of a wrapper script behind at each reload. |
| A terminal | No process group if standard input is a terminal | A background group is stopped when it prompts for a passphrase. |
| Offline commands | One run for each process | `accept-checkpoint` read the key file three times, which would have been three prompts. |
| Reload | Peers, then the TLS certificate, then the keys | With the keys before it, two hung commands would delay a certificate by a minute. |

A joining node that restarts itself runs the command again, so an outage of the secret manager at that moment ends it with exit code 1, and its supervisor retries.
Passing the keys through the `exec` would avoid that, but would put them in the environment or an inherited file.
