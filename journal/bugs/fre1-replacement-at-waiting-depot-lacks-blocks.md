# A laptop that replaced its file at a depot with pending migrations stayed on the old version

- **Found by** an independent, model-run test of [the same fix for joins](core3-join-at-waiting-depot-lacks-blocks.md).
- **Symptom.** Every later `sync` exited with 1: a migration waited for blocks of its rows.
- **Cause.** The laptop still declared the version at which it had joined, so depots omitted blocks that its older snapshot needed.
- **Fix.** Invariant: the join version is at most that of an installed snapshot. A replacement lowers it and clears the digest of the omitted blocks, so the next connection delivers them.
- **Cost.** The `sync` that downloads the file can still exit with 1. The laptop receives the blocks of migrations after its snapshot's version, with values that later ones drop.
- **Test.** `snapshots/lost_file_at_waiting_depot_lacks_blocks.py`.
