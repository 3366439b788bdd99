# A local view returned the name of a dropped column

- **Found by:** an independent, model-run test of local objects.
- **Symptom:** `"phone"` in a view gave `'phone'` in every row, without a warning.
- **Cause:** SQLite reads an unresolved double-quoted name as a string, so the view still compiled.
- **Fix:** `status` also compiles the view with backticks around the names of dropped columns, and reports it like any broken view.
- **Cost:** the view still returns the string until it is replaced.
- **Tests:** `LocalObjectMigrationTest`, `repro/sizes/local_view_returns_column_name.py`.
