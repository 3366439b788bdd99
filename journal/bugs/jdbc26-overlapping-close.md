# Overlapping `close()` calls stopped sync

**Found by** an independent, model-run test of frameworks and clients.

**Symptom.** Another open connection saved, and nothing was pushed.

**Cause.** Both calls released the shared site.

**Fix.** Only the first call closes the connection.

**Cost.** None measured.

**Tests.** `repro/clients/concurrent_close_stops_sync.py`.
