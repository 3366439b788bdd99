# A late INSERT that shows is listed as a duplicate key

- **Found by** an independent, model-run test of five weeks of an ordinary application.
- **Symptom.** A laptop inserts a setting offline, and a file seeds the same key with `INSERT OR IGNORE`. Every site shows the laptop's value, but the laptop lists it as a `duplicate_key` conflict.
- **Cause.** The write loses to the migration's row before the correction restores it. `CorrectedLosses` knew only losses to a DELETE.
- **What was rejected.** Omitting the conflict would leave the value unlisted if another application then replaced it unseen, because the row clock no longer names its author.
- **Fix.** The author tracks the write. The next write of an application clears it if it has replaced the correction or an equal value, and otherwise makes it a conflict.
- **What remains.** By reading, an author that gets the correction in a snapshot can list the write as `undetermined`, as for any write that a snapshot skips.
- **Cost.** One hidden entry for each such value, for up to 400 days.
- **Tests.** `corrections/seeded_key_lists_visible_insert_as_conflict.py`, `SeededKeyTest`.
