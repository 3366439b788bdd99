# A file's last local statement read the old rows

**Found by** an independent, model-run test of migrations.

**Symptom.** A local table lacked the results of the file's headquarters-only statements.

**Cause.** Those rows were merged after every local statement.

**Fix.** See [mig22](mig22-local-statement-preceded-rows.md).

**Cost.** None measured.

**Tests.** `repro/schema/local_statement_reads_old_rows.py`.
