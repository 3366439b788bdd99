# jdbc29: one failed extraction of zstd stopped sync until restart

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Every round failed with `NoClassDefFoundError` after a passing full disk.
- **Cause:** zstd's class initializers extract its library, and the JVM never repeats a failed initializer.
- **Fix:** `NodeServices` loads the library before it opens the replica or the log, and each round retries that.
- **Cost:** None.
- **Tests:** `repro/clients/full_disk_ends_embedded_sync.py`.
