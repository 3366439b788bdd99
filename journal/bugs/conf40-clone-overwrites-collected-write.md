# A clone's overwrite of a collected write was not listed

- **Found by:** the simulator.
- **Symptom:** After a snapshot had removed a write's clock, the write lost unlisted to a clone of its site.
- **Cause:** Any later write with the site's id counted as having seen it.
- **Fix:** A received batch that this file did not seal is judged like that of another site.
- **Open:** The old rule still applies if the clone's write arrives in a snapshot, or within the time range of a local batch.
- **Cost:** None measured.
- **Test:** `CollectedConflictTest.listsCollectedInsertThatACloneOverwrote`; `listsCollectedInsertThatACloneOverwroteInASnapshot` fails.

The later outcome is in [Copies of a site](../copies-of-a-site.md).
