# An index of a local table blocked a client's writes (client13)

**Found by** an independent, model-run test of the clients.

**Symptom.** With an index on `round(amount, 2)` of a table that a local trigger fills, SQLite 3.40 missed a merged row, and its DELETE reported a malformed database.

**Cause.** The masks covered only replicated tables, although sync also writes the tables of local triggers.

**Fix.** `MaskedIndexes` masks the indexes of those tables too. No monitor watches their values, so an index that any value could make version-dependent is masked at once.

**Cost.** Queries on such an expression scan the local table. That includes arithmetic on columns, JSON paths and LIKE.

**What remains** (client51). A masked UNIQUE index enforces nothing, and a local table has no capture triggers to enforce it instead.

**Test.** `local_table_index_blocks_writes.py`.
