# Three kinds of upsert matched no index (client20, client21, client22)

**Found by** an independent, model-run test of the clients.

**Symptom.** "ON CONFLICT clause does not match" for a target with the table's alias, for one with a WHERE on a full constraint, and after BEGIN DEFERRED while a merge brought a duplicate.

**Cause.** `UpsertRewriter` tested the target without the alias, and kept a predicate that SQLite ignores. In a deferred transaction it read the enforcing index before it had the lock.

**Fix.** It passes the alias, replaces such a predicate unless it has a parameter, and repeats a statement that failed because the schema changed.

**Tests.** `upsert_target_with_alias_fails.py`, `upsert_target_with_predicate_fails.py`, `deferred_upsert_meets_new_exemption.py`.
