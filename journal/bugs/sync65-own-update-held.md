# A laptop holds its own UPDATE after loading a snapshot (sync65, open)

- **Found by** one simulated history, which no longer shows it. The script was constructed from the code, so that history can have had another cause.
- **Symptom.** The laptop's quarantine has its own UPDATE of a deleted row as `missing_row`, and its later edits do not show.
- **Cause.** Below feature level 4 the depot holds that UPDATE (hold8), and its snapshot includes the quarantine. A laptop that still has the sealed batch applies it, which is why
  earlier attempts failed. One that has lost `data.db` does not.
- **Fix.** None was tried. The new file has no more evidence than the depot, so it needs [the fix of hold8](../hold-proofs.md#no-proof).
- **Test.** `upgrade/own_update_held_after_snapshot.py`, which holds at feature level 5.
