# A key's expression is evaluated twice (open)

**Found by** a model-run test of capture.

**Symptom.** `INSERT INTO job VALUES (next_key(), …)` calls the function twice and stores the second result. That key replicates.

**Cause.** SQLite compiles the expression once for BEFORE INSERT triggers and once for the row. An empty trigger on a plain table has the same effect.

**No fix.** Capture needs that trigger to assign keys and to see the row that a REPLACE removes. The driver could rewrite VALUES to SELECT, but that would not help other clients, and was not tried.

**Test.** `tests/system/sync/key_expression_evaluated_twice.py`.
