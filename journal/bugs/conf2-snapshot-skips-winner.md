# A snapshot hid the write that won

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** After a snapshot a lost write was not listed, even as `undetermined`.
- **Cause:** That the last author had received the write counted as proof, although the snapshot omits the writes in between.
- **Fix:** The rules know when their input is a snapshot, and then list such a write as `undetermined`.
- **Cost:** The clocks are the same if the write was replaced knowingly, so that case is `undetermined` after a snapshot too.
- **Test:** `CollectedConflictTest`, `repro/history/snapshot_hides_conflict.py`.
