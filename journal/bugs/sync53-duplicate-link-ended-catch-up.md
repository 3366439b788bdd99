# sync53: a restored depot served as isolated after a duplicate link closed

- **Found by:** `RetentionTest`, once other changes had moved the simulation's timing. 1 of 24 seeds showed it.
- **Symptom:** A depot behind retention served its old rows for five heartbeats, and reported that it was isolated, although its neighbor was connected.
- **Cause:** Two depots that have dialed each other close one link. A snapshot download on that link counted as a failed catch-up.
- **Fix:** A download whose connection fails starts again if another link to that depot is open or may be opening. Devices keep waiting.
- **Test:** `RetentionTest.depotRestoredFromBeforeRetentionLoadsASnapshot`.
