# A key change erased local data of unsent rows

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** a local DELETE trigger removed the draft of a row that nobody deleted.
- **Cause:** the replay treated every row that headquarters lacked as deleted.
- **Fix:** a site with such a row reports its DELETE triggers in `status` instead of firing them.
- **Cost:** that site must refill its mirrors and totals. The table's row clocks are scanned once.
- **Tests:** `GeneratedRebuildTest`, `repro/regressions/key_change_deletes_local_rows.py`.
