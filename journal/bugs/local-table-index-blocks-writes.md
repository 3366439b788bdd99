# An index of a local table blocks a client's writes (client13, open)

**Found by** an independent, model-run test of the clients.

**Symptom.** With an index on `round(amount, 2)` of a table that a local trigger fills, SQLite 3.40 missed a merged row, and its DELETE reported a malformed database.

**Cause.** The masks covered only replicated tables, although sync also writes the tables of local triggers.

**Fix.** None. One was [built and undone](../full-text-rounding.md).

**Tests.** `local_table_index_blocks_writes.py`, an expected failure.
