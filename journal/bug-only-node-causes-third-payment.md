# A command's only node could make two equal commands pay three times

**Found by** a tester (a model). Two commands with one `--reference` sign one id, each with its own signature. The node finalizes one signature, and shows each command the other's. Both sign again.

**Cause.** A valid signature in a receipt shows that an equal command exists, not that the chain holds that signature. With one URL, nothing checked the rest of the receipt.

**Fix.** A command signs another id only if two nodes confirm the other signature, or a verified receipt proves it. The validators' keys come from the new route `GET /v1/genesis`. That needs no trust:
genesis must hash to the chain id, and the payment's id is a hash over that chain id. If a node invents a whole chain, the signed payments are worthless on the real one. Without either proof, the exit code is 3.

| Option, judged by reasoning | Why not |
|---|---|
| Always exit with 3 behind one URL | Honest equal commands on two machines would no longer both pay. |
| Both commands derive the same second id, and sign no third | Three honest commands need a third id. And one that a second node has informed would sign a third, after the deceived one has won both. |
| A random first expiry slot | The node still succeeds once in about 135 pairs. |
| Genesis in one response | It can have 300 MB. Pages of 4,096 validators share the queue of `/v1/validators`. |

**Still open.** The only node can fake an exit code. The same proof could cover a fresh payment's success, but a liar would claim to be 0.2.0, which serves no genesis and must keep working.
`--genesis` covers it. A failure has no short proof. Two thirds of a retired set's keys can forge the receipt, since no checkpoint is used.

**Cost.** Only a command that has lost its id, and has no second node: it downloads genesis and checks every validator's key. Behind a single node of 0.2.0, or a proxy that lacks the route, it now exits with 3.

**Tests.** `the_only_node_cannot_make_one_of_two_equal_commands_pay_twice`, and `the_pages_of_genesis_count_only_if_they_hash_to_the_chain_id`. The tests of equal commands at one honest node use the proof.
