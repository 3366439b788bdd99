# A tracked write expired before its winner arrived

- **Found by:** an independent, model-run test of the fixes to the conflict list.
- **Symptom:** A lost write was unlisted if its winner arrived over 30 days after a third laptop had replaced the value.
- **Cause:** Tracked writes were purged with the listed conflicts.
- **Fix:** They stay for 400 days, like own tombstones. One that becomes `undetermined` gets a new detection time.
- **Cost:** Each own value that another site replaces after collecting its clock is stored for 400 days. A winner that arrives later still is not listed.
- **Test:** `CollectedConflictTest.keepsTrackedWriteForTheDepotHistory`, `repro/history/winner_after_tracking_expires.py`.
