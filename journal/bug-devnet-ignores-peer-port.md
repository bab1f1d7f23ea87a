# `devnet --peer-port` was silently ignored

**Found by:** a tester (a model).

**Symptom:** With `--tps`, the nodes used other ports.

**Cause:** `clap` waives a required flag that conflicts with a present one.

**Fix:** The flags for separate machines conflict with `--tps` and `--duration-s` themselves.

**Cost:** Such a command line now exits with 2.

**Test:** `a_flag_for_separate_machines_is_refused_without_prepare_only`.
