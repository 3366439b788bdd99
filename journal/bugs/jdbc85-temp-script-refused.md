# DDL on TEMP objects was refused

**Found by** an independent, model-run test of the driver.

**Symptom.** `DROP TABLE IF EXISTS` of nothing, and a script that created a TEMP table and its index, were refused as changes of the replicated schema.

**Cause.** `StatementGuard` checks a script before it runs, and took every object that it could not find for a replicated one.

**Fix.** A statement whose target is absent from the main database cannot change it, and passes. The existing check at execution decides again.

**Cost.** On a connection with TEMP or ATTACH, that check and an auto-commit statement share no transaction. By reading, a migration that creates that very name between the two would get drift.

**Tests.** `LocalObjectTest`, `tests/system/driver/temp_table_script_is_refused.py`.
