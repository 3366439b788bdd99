# A laptop's last delivered writes counted as undelivered

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** A write that was synced at once and replaced knowingly after two weeks was `undetermined`.
- **Cause:** Contacts were recorded once a day, and an offline period began a day before the last one.
- **Fix:** A contact is also recorded after each delivery, with the acknowledged clock. An offline period excludes the writes up to that clock.
- **Cost:** One transaction without fsync in each round that pushes.
- **Test:** `CollectedConflictTest`, `repro/history/false_undetermined_conflict.py`.
