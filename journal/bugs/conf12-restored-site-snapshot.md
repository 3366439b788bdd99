# A snapshot hid a restored site's conflicts

- **Found by:** the process checker.
- **Symptom:** A restored laptop with a long backlog did not list the writes that it had lost since its backup.
- **Cause:** It caught up from a snapshot, which has no lost values.
- **Fix:** A depot that offers a snapshot for speed also sends its record of the device's batches. A device that lacks one pulls the log.
- **Open:** If the log no longer reaches the backup, the snapshot is still loaded. `conflicts DEPOT --site NAME` finds the writes that the log has.
- **Cost:** Such a catch-up is slower; not measured. `Welcome` has a new field.
- **Test:** `CatchUpChoiceTest`, `repro/limits/restored_site_snapshot_hides_conflict.py`. `ConflictTest` has the open case.

The later outcome is in [Copies of a site](../copies-of-a-site.md).
