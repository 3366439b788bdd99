# UNIQUE differs from SQLite in listed cases

**Found by** the project's own design review.

**Symptom.** See [the list](../../docs/internals/capture.md#unique).

**Cause.** A trigger sees no upsert clause; see [UNIQUE by triggers](../unique-triggers.md).

**Attempt.** For the skipped upsert, the BEFORE INSERT trigger let every row pass whose key exists. The upsert then matched SQLite,
but two plain inserts that SQLite ignores did not. One that duplicated another row's value failed, and one that repeated the stored
row's key and value overwrote that row. The trigger gets the same inputs from an upsert and a plain insert, so the change was dropped.

**Fix.** None. It needs a real unique index from which both merge writers exempt the duplicates that they store, which was not
built.

**Cost.** None.

**Tests.** `repro/limits/unique_differs_from_sqlite.py` fails.
