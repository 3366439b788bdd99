# A 0.2.0 laptop migrated without the rows

- **Found by** an independent, model-run check of recorded histories.
- **Symptom.** A rekeyed table was empty until the laptop was upgraded.
- **Cause.** An upgraded depot sent it the migration, but no edits.
- **Fix.** An older device gets no chain entries, unless it has lost all of them.
- **Cost.** Such a laptop keeps its schema version until its upgrade.
- **Tests.** `repro/faults/old_laptop_migrates_without_rows.py`.
