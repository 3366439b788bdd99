# An upsert with OR REPLACE deleted a merged duplicate

**Found by** a model-run review of the admitted limits (cap23).

**Symptom.** `INSERT OR REPLACE … ON CONFLICT DO UPDATE` that matched only an exempt row deleted it, where SQLite updates it.

**Cause.** No index finds an exempt row, and a trigger sees the OR clause but not the upsert clause.

**Fix.** While an upsert clause covers a constraint with exempt rows, `UpsertRewriter` runs the statement with `OR ABORT`.
Refusing the combination always was rejected, because it works on every table without duplicates. Removing the OR clause was rejected,
because triggers inherit it and would silently use their own. A plain client's statement, and an upsert inside a trigger, cannot be rewritten.

**Cost.** While such a table has exempt rows, the statement also fails where its OR clause would handle another conflict.

**Tests.** `UpsertTest.upsertWithOrClauseMatchesPlainSqliteOrFailsOnExemptRow`; `upsert_with_replace_deletes_duplicate.py`.
