# jdbc7: an unrequested generated key was another row's

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** An upsert returned the previous insert's key, a text key its rowid, and a batch only its last key.
- **Cause:** Both statement classes returned `last_insert_rowid()` unchecked.
- **Fix:** `InsertedRowids` returns the rowids only if they are provably the keys of all written rows, and otherwise no row, as JDBC permits for keys that were not requested. A hidden RETURNING clause on every insert was rejected, by reading: it keeps every key of a bulk `INSERT … SELECT` in the heap, and breaks a prepared insert when a migration renames the key.
- **Cost:** Text keys, updating upserts, multi-row inserts and prepared batches need `RETURN_GENERATED_KEYS`.
- **Tests:** `StatementTest.returnsNoUnrequestedKeyOfOtherRow`, `returnsEveryKeyOfStatementBatch`; `repro/clients/generated_key_of_other_row.py`.
