# Protocol versions and rolling upgrades

## Problem

Every release so far changed `WIRE_VERSION`, and the handshake refused any other value. A trial of the runbook on 353a9c9 showed the cost: with one operator 70 s late, finality halted for 76 s. The first start of a release also raised the data format, so there was no way back. Transactions add new block contents, so they could not be introduced at all without another halt.

Reading the code showed three more obstacles:

- A node penalizes the sender of a message that it cannot decode. A new message type would split a mixed network even if the handshake let it connect.
- The Rust receipt verifier applied every parameter of a handover, and failed on an unknown name. The first change with a new parameter would have invalidated all later receipts for it. The TypeScript verifier already ignored names.
- The program version in the hello was `CARGO_PKG_VERSION`, which is the same for all releases.

## Design

One number, the chain parameter `protocol_version`, governs the rules, the wire and the data format. The [reference](../docs/epochs.md#protocol-versions) has the rules. These were the choices.

| Question | Chosen | Rejected |
|---|---|---|
| When do new rules start? | At a handover. It already has approvals, acceptances, a proof that light clients follow, and one block at which all agree. | A slot fixed in the release: it halts the chain if operators are late, and a verifier cannot check it. |
| May the change do anything else? | No. An old release can then always verify that handover, and so can tell a real activation from a forged one. | A combined change, which could name a parameter that the old release refuses. That node would stay stale for ever instead of exiting. |
| How do peers agree? | ALPN, which rustls implements. The hello also carries the sender's highest version, because ALPN reveals only the lower of the two, and an old node should be able to say that its peers are newer. | Keeping a wire version beside the protocol version. |
| Where are optional messages filtered? | In `Egress::push_frame`, which the node and the simulator share, under the lock that opens and closes sessions. | In the state machines. They learn of a new session later, so a message for the upgraded process could reach its rolled-back successor. |
| When does the format rise? | When the activating block or its handover is first written. | At the first start, which forbids a rollback. Or only with the handover: a rolled-back node could then hold a lock on a block that it must not import. |
| What does a node without support do with the proposal? | It executes the block, which has the old version, and then rejects it. | Refusing the change where downloaded parts are checked. That path treats the sender as a forger, and would penalize honest peers. |

The hello's first field is the highest version, where 353a9c9 reads its wire version. That release therefore logs `the peer's wire version is 6, expected 5` with no code kept for it.

### The thresholds

Activation ends every process without support. More than two thirds of stake must be live and support the version, or the next epoch could not finalize. That alone would allow a network with no margin at all, so live nodes without support may hold a sixth at most: half of what the network tolerates. Stake that is down counts for neither side. Otherwise one dead machine could block an upgrade that costs the network nothing more.

The thresholds are a policy of proposers and of the pre-vote, not a validity rule, because nodes differ in whom they reach. A faulty proposer's early block is the last resort in its slot, like one that omits payments. If it is finalized anyway, two thirds of stake have voted for it, and only supporters vote for it.

### A wrong first idea

The importer writes the first block of each slot ahead of its lock. With the format rising at that write, one early proposer would have ended every node's chance to roll back, with a block that nobody voted for. An activating block is therefore written only when the node votes for it or locks it.

### The model check

`HandoverModel` is unchanged, because R21 only removes behaviors that it already explores. Any node there may fail to vote for the terminal block, never save its lock, never receive the handover, or stop taking steps. A rollback before the format rises keeps the lock and the watermarks, so it is a restart. After it, the old release does not start. What R21 adds is timing and storage order, which the simulator and the power-loss test cover. That was an argument; a [model](stored-lock-and-activation-models.md#activation) followed later.

## Evidence

All runs were on one busy machine, so the latencies are indications only.

| Run | Result |
|---|---|
| Simulator, `scenarios/rolling-upgrade.toml`: 16 nodes, 3,000 tx/s, 32 restarts, then the activation | All promises hold, with a lag of at most 3 |
| Simulator, `tests/upgrades.rs`: 4 nodes in turn, and a network with relays in groups of a quarter | Lag at most 3, and every payment finalized |
| The same: a sixth down, a live sixth without support, a live quarter without it, wiped and restored nodes, 12 kills of all nodes around the activation | The quarter defers it until it is upgraded. In the others it takes effect, and every node ends ready. |
| 4 processes, 200 tx/s, 2 s slots, profile `test`: two upgraded, both rolled back, all upgraded, activation | Lag 1, p99 2,356 ms, 17,600 of 17,600 payments finalized, 44 of 44 slots finalized in their slot |
| A node of 353a9c9 beside a new one | No session. Both log the cause, and the new one has the diagnosis `version_mismatch`. |

The earlier build in these runs is the same program with `max_protocol_version = 5`, because no two commits with ALPN existed yet.

**Between two real commits,** 23796ab (limited to version 5) and 3c34ffd, which adds [address records](address-records.md): 4 processes on 4 cores, 256 validators, 2 million wallets and 3,000 tx/s, in one run. Two nodes were upgraded and rolled back, all were upgraded, and version 6 was activated. The lag was 1, all 450,000 payments were finalized with a p99 of 6.95 s, and every slot had a block. Sessions ended only with the kills.

The customer's size (16 nodes, 4,096 validators, 3,000 tx/s) then ran on a quiet machine of 32 cores, three times each and alternately. It was `rolling-upgrade.toml` shortened to 96 s, with four nodes restarting at once in each of eight steps.

| From 23796ab to | p99 in ms | Lag | Payments finalized in each run |
|---|---|--:|---|
| itself, with version 6 | 5,820, 5,820, 5,642 | 1 | all 288,000 |
| 3c34ffd | 5,635, 5,750, 5,742 | 1 | all 288,000 |

So a mixed network costs nothing measurable. The file itself, which restarts 16 nodes one by one, has run only in the simulator.

## Not covered

- Relays cannot filter an optional message, so it must be sent directly.
- A claim of support is unverified. A member that claims it falsely counts against the usual third.
- Live members with over a sixth of stake can defer an activation for ever. A change can remove them first.
- Verifiers of 353a9c9 refuse every receipt after an activation, because its handover names `protocol_version`.
- Nothing checks mechanically that a release keeps the encodings of version 5, apart from the hello's fixed bytes. `scenarios/rolling-upgrade.toml` with the previous release as an `executable` is the test to run before a release.

## The present rules for a release

- **R21 Activation.** A proposer leaves the change out, and the pre-vote passes over its block, while reachable nodes with the version hold at most two thirds of stake, or reachable nodes without it hold over a sixth. A node without it never imports that block. Once it has verified the block's finality, it exits with code 5 and stores nothing of it. From the first vote for that block, the [fault model](../docs/protocol.md#fault-model) counts nodes without the version as absent. The thresholds leave a sixth of stake for nodes that were unreachable, or that stop or are rolled back later.

Every release keeps these rules, so that it can replace the previous one node by node:

- It executes and decodes all versions since 5, and sends and stores only the encodings of its epoch's version. A message that older releases lack goes only to sessions that support it (`Outgoing::to_supporting_nodes`).
- The handshake and the handover proof keep their encodings.
- The [data format](../docs/storage.md) rises only with the version: when the node first votes for the activating block, or stores it or its handover.
- Receipt verifiers ignore unknown parameter names. Nodes and `slotfin change` refuse them.

## One node at a time, under the customer's load

`scenarios/rolling-upgrade.toml` with commit 0ebc288, limited to version 5, as its first build: 16 nodes and 4,096 validators on one machine. Eight nodes are upgraded and rolled back, then all are upgraded, and version 6 is activated. No payment was refused or expired in these runs, and the activation cost no slot.

| Second build | Load | Cores | p99, s | Lag |
|---|---|--:|--:|--:|
| 49af36e | 3,000 tx/s | 30 | 5.55 | 1 |
| cb8c2c2 | 3,000 tx/s with four bursts of 9,000, one of them at the activation | 14 | 9.23 | 2 |

The second run had fewer cores than its 16 provers need, so only 4 of its 92 slots were justified on merged proofs.
