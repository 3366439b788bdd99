# A migration's REPLACE deleted a merged duplicate

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** rewriting each row under its own key lost one of two rows.
- **Cause:** the fix of pub44 declared a violated index unique during REPLACE.
- **Fix:** that part of the fix is undone.
- **Cost:** while an index has a merged duplicate, REPLACE can publish another, as in 0.2.0 (pub44).
- **Tests:** `DataStatementTest`, `repro/regressions/replace_deletes_merged_duplicate.py`.
