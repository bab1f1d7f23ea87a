# Running as operators deploy a node

The tests started nodes from a shell, with private files, so they missed what a service manager or an
orchestrator does differently. A node was also silent in two stalls: when all clocks stepped back, and
when no peer had the history that it needed. None of the changes below touches consensus.

## The diagnosis

`signing_blocker` says why a node does not sign, and `is_stale` only that it does not finalize. Clocks that
step back together agree with each other, and a sync does not block signing, so both stalls had no cause.

| Option | Result |
|---|---|
| A log line at each known cause, in the cores | Not built. The next unknown cause is silent again, and the status says nothing. |
| More `SigningBlocker` variants | Not built. The blocker decides duties, so this changes consensus. |
| Derive one `diagnosis` from the status, with a last catch-all code | Chosen. It is non-null exactly when the node is not ready or is stale, by construction. |

The API polls it twice a second and logs changes, with a repeat each minute. The first 5 slots log at
`info`, so that a normal start has no warning.

**Detecting unavailable history.** "The counts in `sync_progress` stopped changing" does not work: a sync
that no peer serves restarts with a newer target, and a backfill's counts rise with the tip. Progress is
therefore a new minimum of remaining work in a stage or, for a sync, a new finalized height. The limit is
4 slots. This cannot tell a peer that lacks the blocks from a link that delivers none, and a snapshot
download that restarts counts as stalled until it passes its earlier best. Only a message depends on it.

## Files and signals

| Convention | Before | Change |
|---|---|---|
| Secret with group read access (`fsGroup`, the ACL of a systemd credential) | refused | accepted as 0440, or as 0640 if root provides it to another user |
| PID 1 | no SIGTERM handler until the state was loaded, so the kernel discards it | a handler exits at once, which is as safe as a kill |
| SIGUSR1, SIGUSR2, SIGXFSZ | ended the process | empty handlers |
| Symbolic links, a read-only directory, `lost+found`, an unknown uid, no environment | needed no change | a test |
| A huge configuration or genesis file | read whole | refused by its length; a device after the limit |

Accepting all group read access was rejected: umask 027 gives a copied key mode 0640 by accident, whereas
0440 is always a choice. The test of failed writes had hidden the SIGXFSZ defect, because its shell
ignored that signal.

PID 1 was checked by hand in a PID namespace. The test imitates the kubelet's layout; neither Kubernetes
nor systemd ran, and the unit passed only `systemd-analyze verify`.

jemalloc gets 64 KiB pages through a variable with the target as its prefix, so x86-64 keeps 4 KiB. This
follows the crate's build script and has not run on aarch64.

`After=time-sync.target` orders nothing unless a daemon's own wait service is enabled, and that service
differs between chrony and timesyncd. The unit polls the kernel's flag instead. It gives up after 60 s,
because an NTP outage must not keep a node down, and the peers' median still guards signing.

## Alerts

A changing label makes a new series and restarts `for`. That affected `reason` in `SlotfinSigningBlocked`,
and also `code` in `SlotfinRefusingPayments`. `SlotfinFinalityStalled` used the clock lag, which is 0 after
a step back; it now uses `slotfin_stale`. In `promtool test rules`, the old rules fired in 0 of these 3
cases, and the new ones in all 3.

Each peer adds 8 series. Bytes sent and received remain totals.

## Threads, priorities and signals

- **Priorities.** On Linux, consensus keeps the process's niceness. Below it come proof verification,
  HTTP, payment verification and snapshots. A thread for HTTP or payments is lowered only while it is
  busy, unless it reads the disk.
- **Threads.** Pool sizes follow the cores that the process may use, so `taskset` and cgroup quotas
  apply. A node has one prover thread, up to four threads for signing, [four or more](../docs/aggregation.md#settings)
  for verifying proofs, up to three for the network and up to eight for other parallel work.
- **Signals.** SIGUSR1 and SIGUSR2 have no effect. SIGXFSZ fails the write as on a full disk: exit code 1, with the file's name.

## The present details of a deployment

- The systemd unit waits up to 60 s for NTP.
- `api.tls` speaks HTTP/1.1 and HTTP/2 over TLS 1.2 and 1.3. Keys of P-256, and RSA of at least 2,048 bits, work with every client.
- A node needs no home directory. `data_dir` may be the root of a volume, and its other files may be read-only and symbolic links.
- With half a core for each of 16 nodes with 4,096 validators, a fault can take the lag above 3 slots.
- Pruning always keeps the last 151 blocks, those from the oldest snapshot on, and the header of each block (128 bytes).
- While standard error blocks, a node queues 8,192 log lines, and then drops and counts the rest.
- On Linux, consensus has priority over proof verification, HTTP, payment verification and snapshots.
- A reload gives up on a file whose read blocks for 5 s. Loaded keys stay in memory until the node stops.
- In the dashboard's timeline, solid bars are the node's measurements, and outlined bars the planned proof trees. A node cannot tell a mistyped id
  from that of an expired payment, so its look-up reports both as not found.
