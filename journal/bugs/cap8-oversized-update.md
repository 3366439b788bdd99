# An oversized UPDATE stopped a laptop's pushes

**Found by** an independent, model-run test of the clients.

**Symptom.** A 9 MB key and a 33 MB value committed, and every later seal failed.

**Cause.** The size check of an update omitted the key, so the edit exceeded the limit of a chunk.

**Fix.** The check counts the key twice, as for an insert. A seal omits any stored edit that no chunk can hold and sends the
others, and the status warns for a week. A larger limit was rejected, because sites on earlier releases would refuse the batch.
Listing the row in `syncline_differences` failed every sync, because its key exceeds a frame.

**Cost.** The omitted edit reaches no other site, although the rest of its transaction does.

**Tests.** `CaptureTest`; `repro/clients/oversized_update_blocks_sync.py`, `repro/clients/upgrade_releases_oversized_update.py`.
