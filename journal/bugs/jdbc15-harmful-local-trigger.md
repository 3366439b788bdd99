# jdbc15: the driver accepted a trigger that stops merges

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** After a `local_*` trigger that writes a replicated table, `sync` reported drift.
- **Cause:** The driver did not apply `LocalObjectRules`.
- **Fix:** It applies them to the existing triggers plus the new one, which also covers chains and `RAISE(IGNORE)`.
- **Cost:** CREATE TRIGGER parses the application's triggers.
- **Tests:** `StatementTest.refusesTriggerThatCompletesWriteToReplicatedTable`; `repro/clients/driver_accepts_drift.py`.
