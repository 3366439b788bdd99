# jdbc7: an unrequested generated key was another row's

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** An upsert returned the previous insert's key, a text key its rowid, and a batch only its last key.
- **Cause:** Both statement classes returned `last_insert_rowid()` unchecked.
- **Fix:** `KeySource` uses the rowid only where it is the key of the one written row, and otherwise adds a RETURNING clause. An `INSERT … SELECT` gets none, since a bulk copy would keep every key in the heap; it then returns no row, as JDBC permits for keys that were not requested.
- **Cost:** Each insert is tokenized, and needs one schema query when it is prepared.
- **Tests:** `StatementTest.returnsNoUnrequestedKeyOfOtherRow`, `returnsEveryKeyOfStatementBatch`, `returnsUnrequestedKeysOfPreparedBatch`; `repro/clients/generated_key_of_other_row.py`.

**Measured.** With the other driver and capture fixes, the driver's bulk writes take 2.52x plain SQLite's time, up from 1.95x. Medians of three alternating runs of `bench local --scale 0.05`, 5a6d9837 against a0673e1f.
