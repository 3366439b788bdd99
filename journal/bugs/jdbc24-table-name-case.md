# jdbc24: `findKeys` matched letter case

- **Found by:** an independent, model-run test of size thresholds.
- **Symptom:** `findKeys("workorder")` listed no key of `WorkOrder`.
- **Cause:** A map lookup by the exact name.
- **Fix:** Names compare as in SQL.
- **Cost:** None.
- **Tests:** `EmbeddingTest.reportsStoredKeysAndRaisedPin`; `repro/sizes/listener_table_name_case.py`.
