# A double-quoted string in a UNIQUE index blocked a strict client (client17)

**Found by** an independent, model-run test of the clients.

**Symptom.** With `WHERE state = "active"` in an adopted index, a client that rejects double-quoted strings failed with "no such column: active".

**Cause.** The capture triggers repeated the expression. SQLite accepts the string in a stored index, but compiles a trigger under the client's setting.

**Fix.** `CapturedTable.qualifyExpression` writes a double-quoted name that is no column as a string literal.

**Test.** `double_quoted_predicate_blocks_writes.py`.
