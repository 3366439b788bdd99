# Export of cascade

Found by an independent, model-run test of replication. An `export` script held the cascade of a DROP TABLE.

**Cause.** It ignored seal obstacles.

**Fix.** `export` refuses until `repair` has run.

**Tests.** `repro/replication/export_includes_drop_cascade.py`.
