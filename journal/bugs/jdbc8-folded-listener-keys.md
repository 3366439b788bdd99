# jdbc8: `onChange` listed canonical keys

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** 'WO-17' arrived as 'wo-17', and the REAL key 2.0 as a Long.
- **Cause:** `MergeResult` passed on the `RowKey`. Repairs and rebuilds also skipped the conversion of a changed key.
- **Fix:** One method converts every key. A table whose keys have several spellings is reported without keys, because a cache holds the old spelling and a delete carries none.
- **Cost:** Listeners reload such tables whole.
- **Tests:** `EmbeddingTest.reportsStoredKeysAndRaisedPin`; `repro/clients/listener_folded_key.py`.
