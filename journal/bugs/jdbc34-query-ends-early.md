# An open query ended early without an error

**Found by** an independent, model-run test of frameworks and clients.

**Symptom.** After a write failed to detach the query, `next()` returned false with 99 rows unread.

**Cause.** The driver closed the result, and sqlite-jdbc's `next()` returns false on a closed one.

**Fix.** The result is marked as aborted, so `next()` throws.

**Cost.** None measured.

**Tests.** `OpenResultSetTest`; `repro/clients/open_query_ends_early.py`.
