# Review of the fixes to flags, backups and archives

A tester (a model) followed the manual's procedures on real processes with slots of 2 s, from release 0.2.0 to the new code and back. Each ran once.

## Finds

| Find | State |
|---|---|
| [A test of a restore ended a node that had itself been restored](bug-restore-test-replaces-restored-node.md) | Fixed. Six further copies exited with code 3. |
| [One start with a wrong key file flags an intact directory](bug-wrong-key-file-flags-directory.md) | Fixed. |
| A hung original resumes after two of its three peers have restarted. Its restored replacement exits with code 3, and the original runs on. | [Fixed](bug-resumed-original-displaces-restored-node.md). |

## What held

- On two nodes, where any flag halts: a directory of the release's `accept-checkpoint`, rotations by restart and by reload with a restart or kill at once after the
  change, and a node that joins on the release with half of stake, and is upgraded, rolled back and upgraded. Then all disks were restored, and the backups updated.
- On four nodes of both releases: a restore of the release's backup beside a hung original, which was ready in 10 s; moves with and without `data_dir`; the rotation of a lost key.
- Pruning nodes and a follower continued the release's archive over HTTP, and stopped pruning at its end. The new code updated the release's backup, and the release restored the result.
- A wiped node beside a file that got 403 lacked only that file's blocks with payments, and fetched them once the file was served.
- The [argument on the stop check](pruning-waits-for-archives.md#review-of-the-stop-check) holds.

Two attempts failed by the tester's fault. A moved node kept its old `network.advertise`. And the first run with 403 had only empty blocks, which a node
fetched without the archive.

## Changed tests

All were as strict as before, except that the black-box run tolerated `backup`'s refusal of a node without a state at any time. It now fails if the node had
committed the named block, or a snapshot from that height on. A file counts only once the node's status covers it, because files precede their commit.
