# Salvage sends cascade

Found by an independent, model-run test of replication. The replacement of a corrupt file sent the cascade of a DROP TABLE.

**Cause.** It ignored seal obstacles.

**Fix.** The readable copy is repaired against the snapshot. If an obstacle remains, its edits are withheld and reported.

**Tests.** `repro/replication/salvage_sends_drop_cascade.py`.
