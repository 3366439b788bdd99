# UNIQUE differs from SQLite in listed cases

**Found by** the project's own design review.

**Symptom.** See [the list](../docs/capture.md#unique).

**Cause.** A trigger sees no upsert clause; see [UNIQUE by triggers](unique-triggers.md).

**Fix.** None. It needs a real unique index from which both merge writers exempt the duplicates that they store, which was not
built.

**Cost.** None.

**Tests.** `repro/limits/unique_differs_from_sqlite.py` fails.
