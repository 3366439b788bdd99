# The replay of an export ran migrations' triggers again

**Found by** an independent, model-run test of the clients.

**Symptom.** After `syncline sql < unsent.sql`, every work order was charged twice.

**Cause.** The script's `PRAGMA ignore_check_constraints` counted as the end of the transaction, which ends the skipping of triggers.

**Fix.** A pragma no longer ends it.

**Cost.** None.

**Tests.** `export_replay_fires_triggers.py`.
