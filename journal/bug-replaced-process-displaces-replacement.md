# A replaced process got its replacement refused

**Found by** a tester of the core (a model), on real processes.

**Symptom.** One node of four hangs and is replaced, and a peer restarts later. The old process resumes while the replacement is cut off for 6 s. That peer then refuses the replacement until either restarts. No diagnosis appears, and one later crash halts the chain (2 of 2 runs). If all peers had restarted, the replacement exits with code 3 and the old process stays (2 of 2). No round was signed twice.

**Cause.** The restarted peer has never seen the old process. It takes an earlier start time, while the accepted process has no session, for a restart with the clock set back, and [refuses the predecessor for good](bug-cut-off-copy-signs-twice.md).

**Fix.** The hello has the process's uptime, on its monotonic clock. A restart begins after the predecessor's accepted handshake, so its uptime is below the predecessor's. A process with an earlier start time *and* a longer uptime is therefore no restart, and the peer refuses it instead of the accepted one.

This is the verdict of a peer that has not restarted. It lets no further process sign: the refused one gets no lease, the accepted one keeps the lease that it had, and R9 holds [whichever process a peer answers](bug-restarted-peers-accept-replaced-process.md). The tester's script then passed twice in each of its two forms. So did, once, a case of three nodes in which both processes had run on and signed.

Rejected by reasoning:

| Option | Defect |
|---|---|
| An earlier start time supersedes nobody | It undoes the earlier fix: an original that started with a fast clock displaces its replacement. |
| The uptime alone decides | A peer whose own machine was suspended refuses an ordinary restart. |
| The age on the wall clock | A restart whose clock is then stepped forward looks old, and is refused. |

**Cost.** 8 bytes in each hello. An original that returns after its replacement has ended is now refused by restarted peers too, and must be restarted. A peer can refuse a real restart only if the node's clock was set back, and the peer's machine suspended, each for longer than the predecessor's age. The next restart ends that.

**Second fix.** By reasoning, the old behaviour remained if either clock misleads: the original started with a clock so fast that its start time is the later one, or its machine was suspended at an uptime below that of the replacement. Its hello then equals that of a restart, which must be accepted. Since [floors](leases-with-floors.md) make either process safe, a refusal now ends with the accepted process's session. A running original can still displace its replacement.

**Why no rule on hellos fixes the rest.** Take two running processes: P has the later start time and the longer uptime, and Q the earlier and the shorter.

- P may be a replacement, and Q an original whose machine was suspended.
- P may be an original that started with a fast clock, and Q its replacement.

A peer that has seen neither before gets the same hellos, in either order, in both histories. So each rule refuses the replacement in one of them. An uptime that counts suspensions (`CLOCK_BOOTTIME`) would separate them only where the kernel knows of the suspension, which it need not in a paused virtual machine. A counter on disk orders nothing, because a replacement starts on an empty or copied disk. Only the operator knows the order. Either verdict leaves the peer with one process of the node. The expected failure is `known_issue_a_replacement_is_accepted_while_the_process_of_a_suspended_machine_runs`.

**Way out.** Stop the original for good, and restart the replacement, whose new boot id no peer refuses. A refused process logs `the peer knows a newer process`. On real processes of 56adabe, that restart ended the refusal, and the chain then survived the crash of another node.

**Tests.** `sessions::a_replaced_process_does_not_displace_its_disconnected_replacement` in `slotfin-network`, which failed before. In `slotfin-core`: `a_process_with_a_longer_uptime_does_not_displace_the_disconnected_later_one`, `a_restart_of_a_refused_replacement_is_accepted_and_supersedes_the_original`, and `a_replacement_is_accepted_again_once_the_process_of_a_suspended_machine_has_no_session`.
