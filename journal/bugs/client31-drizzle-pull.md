# `drizzle-kit pull` writes an invalid schema (open)

**Found by** an independent, model-run test of clients and ORMs.

**Symptom.** `schema.ts` has a syntax error if a table has a composite key.

**Cause.** drizzle-kit 0.31.11 copies every CHECK constraint of a database to every table, and omits the comma between a composite key and a check. A plain database with one CHECK and one composite key gives the same error. A replica always has CHECK constraints: `_syncline_key_marker` and those of its internal tables.

**No fix.** Hiding them from that tool's pattern would change the stored definition of each table with an assigned key. That was not tried.

**Test.** `tests/system/capture/drizzle_pull_writes_invalid_schema.py`.
