# sync46: a damaged log record was not isolated

- **Found by:** an independent, model-run test of replication.
- **Symptom:** A watching device logged the same damaged record of `log.db` every second.
- **Cause:** The writer's connection checked it in its page cache, where it was intact.
- **Fix:** The check first empties that cache.
- **Test:** `StreamLogTest.isolatesDamagedRecordThatItHasCached`.
