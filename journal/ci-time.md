# The time of CI

## Problem

`.ci/run` took 36 minutes on 32 cores. It ran Clippy, the linters, 86 test binaries, the release build
and the outside suites one after another. The goal was 12 minutes, without starving a test that
depends on real time.

The wall and CPU time of each of the 1,374 Rust tests, from a wrapper under nextest, showed two kinds:

| Kind | Tests | CPU | Sum of wall times | Longest |
|---|--:|--:|--:|---|
| Real processes (`bin/slotfin`) | 163 | 1,004 s | 2,998 s | The overload scenario, 134 s |
| Virtual time (simulator, model, baselines) | 230 | 2,901 s | bound by CPU | 168 s on one thread |
| The rest | 981 | 224 s | | 30 s of timers |

A process test mostly waits for slots, and uses a third of a core. A virtual-time test uses whatever
it gets. So the two should overlap, and the whole suite is only 69 core-minutes.

## Options

The times of the test phase below come from a model: list scheduling of the measured tests, with a
guessed thread count for each parallel one. The machine was never idle for a direct comparison.

| Virtual-time tests | Model |
|---|--:|
| 16 cores, 32 at a time, by name | 288 s |
| 16 cores, 32 at a time, longest first | 271 s |
| 16 cores, 16 at a time, by name | 296 s |
| **16 cores, 16 at a time, longest first** | **225 s** |
| 22 cores, 16 at a time, longest first | 191 s |

The order gains little while more tests run than there are cores, because a long sequential test then
gets a fraction of a core however early it starts. For the same reason rayon has 4 threads for each test.
The real-time tests need 185 s by name and 161 s with the longest first, on 32 slots, so they end first.
The 34 s of six more cores were left as slack for them and for the outside suites. On 2 cores the model gives
38 minutes for the real-time tests, and 41 for the virtual-time tests beside them at a guessed 1.5 cores.

| Choice | Taken | Rejected |
|---|---|---|
| Protecting real-time tests | Separate cores and idle priority together | Cores alone cannot be divided on a machine with two. Priority alone depends on the scheduler, as below. |
| Excluding scenarios from each other | nextest's test groups | `reserve_cores` was a lock inside one process. A file lock would work, but a waiting test occupies a slot of the runner. |
| Start of the outside suites | After all builds and a `sync` | As soon as the release binary exists: they would run beside compilers and their disk writes, and the Rust tests outlast them anyway. |
| One test for each scenario file | `libtest-mimic`, which lists the directory at run time | A macro over the files, which misses a new file until something triggers a rebuild |
| Seeds of `check_trigger` | Batches of 1, 2, 4 and so on | One parallel search of all 60. An issue that shows in seed 1 would cost a run on every thread. |
| The generated OpenAPI client | Built at idle priority, in a target directory that is kept | Building it in the first phase, which needs a running node and so lengthens the longest sequence |

Only release builds put the commit into `--version`, from a build script of the binary's package. In a
library, each commit would rebuild the workspace; in the dev profile, the process tests.

The production build and the default build share a target directory and run in sequence. The test kit
enables a feature of `num-traits`, so the second recompiles most of the workspace's crates, though few
dependencies. The other builds run under `nice`, so that they fill the cores during its serial parts.
That gain is not measured.

## Result

One run from a fresh clone passed in 21 min 53 s, with 193 core-minutes. It shared the machine with about
300 other runnable threads, and the host took 30 to 55% of the CPU time, so it shows robustness
rather than speed. It used nice 10 in place of idle priority, in order to get a share beside other idle work.

| Stage | Seconds |
|---|--:|
| First phase: release builds; test build and doctests; Clippy | 793; 680; 654 |
| Second phase: 1,391 Rust tests | 517 |
| OpenAPI; black box; dashboard; TypeScript; proxy; package | 304; 149; 119; 98; 60; 16 |

The overload scenario took 136 s there, and no other real-time test exceeded 100 s.
On two cores, beside a simulator test at idle priority, the crash scenario passed in 75 s and the overload
scenario in 130 s. The whole suite has not been run on two cores.

Before the change there were 1,288 Rust tests and two doctests. The lists differ only in that two tests,
each of a directory, became 88 tests of one file each, with the same checks.

## Findings and wrong guesses

- **Idle priority holds only within a session.** With `kernel.sched_autogroup_enabled`, the kernel first divides
  the CPU between sessions. Idle tests of another session got 280% of a core while each compiler of
  this run got 2 to 3%. `scripts/test` runs in one session, but two runs on one machine do not protect each other.
- **The command line had HTTP/2 by accident.** Only the test kit enabled that feature of `reqwest`, so the first
  production build would have lost it. A comparison of `cargo tree` with and without `test-tools` showed
  it. The client crate now enables it.
- **`slotfin plan` depended on the test kit** for its generated stakes. Operators need it, so that code moved
  to the genesis crate.
- **Ports.** The Rust, Python and TypeScript launchers reserve a port by a UDP socket, which works between
  processes. Reading them found one race, never observed: a devnet test probed four ports before it met
  the fifth that guarded them, and meanwhile held what the other test's devnet was about to take. The guard
  is now the first port.

## On an idle machine

At commit 58ab8a9, `.ci/run` passed from a fresh clone on 32 cores in 11 min 6 s, with 203 core-minutes, and with the
crates and Debian packages already downloaded. The builds took 325 s and the 1,465 Rust tests 338 s. `soak.toml` and
`a_fleet_at_50_mbit_s_takes_a_partition_a_change_and_a_burst` each ran for that whole time, while half of the cores
were idle for the last minutes. They are the next to split.

## The present schedule

| Tests | Cores, with 8 or more | Priority | At a time |
|---|---|---|---|
| Virtual time: the simulator, the model check and the baselines | The upper half | Idle | One for two cores |
| The overload scenario | The first two | Normal | |
| The other scenarios on real processes | All but the first two | Normal | One for two cores |
| All other Rust tests | All but the first two | Normal | One for each core that the scenarios leave |
| The suites in `tests/` and `clients/` | All but the first two | Normal | One for four cores, counting nextest as one |

With fewer than 8 cores, all tests share them, and only the priority protects the real-time tests.
No test is retried.

A reserved port is a UDP socket with the port's number on 239.255.0.1, also in the Python and TypeScript suites. `CHAIN_TEST_SEED_COUNT=600 cargo test -p slotfin-chain random_faults` runs more seeds of sync and restart faults than the default 40.
