# A late write that every site showed was listed

**Found by** an independent, model-run test of migrations.

**Symptom.** After corrections had deleted and inserted a row, an offline write of another column caused a `missed_migration` entry.

**Cause.** That write replaced a NULL of the correction's INSERT, and only lookup tables were exempt.

**Fix.** A lost default of any correction's INSERT is harmless.

**Cost.** None.

**Tests.** `tests/system/corrections/reinserted_result_lists_effective_edit.py`.
