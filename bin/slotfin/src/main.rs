//! The `slotfin` command line. Each subcommand is one module of `commands`.

fn main() {}
