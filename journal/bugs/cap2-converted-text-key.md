# One DELETE stopped a laptop's pushes

**Found by** an independent, model-run test of the clients.

**Symptom.** Every depot rejected the batch with "cannot store INTEGER".

**Cause.** SQLite before 3.54 converts a parent's text key to a number for its scan of a numeric child column, and AFTER triggers see the
number. An INSERT that resolves a deferred violation and an UPDATE that names the key do the same.

**Fix.** The outbox reader takes the key from the start record (`TextKeys`), also for untyped keys. The upgrade seals the rejected batches
again (`ConvertedKeyRepair`). Those batches have lost a key's leading zeros, so the DELETE of '007' cannot be recovered from them; the
content comparison reports that row.

**Cost.** None measured.

**Tests.** `ExternalClientTest`; `repro/clients/text_key_delete_blocks_push.py`, `repro/clients/upgrade_releases_stopped_capture.py`.
