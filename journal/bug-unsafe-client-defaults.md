# Four defaults of the command line and the clients were unsafe

**Found by.** A design review (a model), which compared the code with its libraries' documentation.

| Fault | Fix | Test |
|---|---|---|
| `user:password@host` got the default scheme `http://`, so the password travelled unencrypted. | Both libraries refuse credentials without a scheme. Defaulting to `https://` was rejected, because the scheme of a URL would then depend on its other parts. An explicit `http://` stays, for a proxy on the same host. | `credentials_need_an_explicit_scheme`, in both libraries |
| `receipt verify --to A --amount N`, the manual's example, passed any earlier receipt for the same price. | Each of those flags needs `--reference`. The command without any of them stays: it compares no order, and prints every field. | `a_receipt_is_not_compared_with_an_order_without_its_reference` |
| A statement's bound in the hour that a zone skips or repeats was silently resolved, which can move an hour of payments to another statement. | It is refused. An offset selects one of a repeated time's two instants. | `a_nonexistent_or_ambiguous_local_time_is_refused` |
| A file was fsynced and its directory was not, so a power loss could remove a file that was reported as written. | See below. | `a_power_loss_removes_no_file_that_a_command_has_reported_as_written` |

## Directory entries

The review named `write_output_file`, which writes receipts, change files and watermark exports. The test
runs each writing command under `strace`, and requires an fsync of the parent after each created or renamed
path. It found more of the kind: the directories that `keygen --out`, `genesis --out` and `devnet --prepare-only` create, a node's public
file, and every file of `genesis`. A secret key was durable, but in a new directory that was not.
Four places had their own correct version. All now call `slotfin_types::directories`.

The in-memory `Disk` could not test this, because these files lie outside a data directory. Still not fsynced are the records and
reports of test runs, and standard output, which belongs to the shell.
