# A later statement did not read the default of a failed one

- **Found by:** the generated histories, which then avoided the case.
- **Symptom:** a column showed its default after a failure, while a later statement of the file read NULL from it.
- **Cause:** an intermediate value had no default, and a copy of it used the default of its target.
- **Fix:** an intermediate has its column's default, and an UPDATE that copies a computed value reads that intermediate. `TransformGenerator` lets every statement fail, also on NOT NULL.
- **Cost:** published migrations keep their results. An exact copy of NULL into a NOT NULL column remains a violation, and is not generated.
- **Tests:** `GeneratedHistoryTest`, `LocalObjectMigrationTest`, `repro/schema/failed_statement_passes_default.py`.
