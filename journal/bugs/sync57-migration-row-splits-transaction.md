# A pinned site showed half of a transaction that updated a migration's row

- **Found by** an independent, model-run test of collection.
- **Symptom.** A pinned site showed the debit of a transfer without its credit.
- **Cause.** The updater had collected the row's clock, and `RowEventIndex` lacked the INSERTs of pending migrations.
- **Fix.** The index has their residual batches. An INSERT whose block is missing or damaged counts as in transit (sync13).
- **Cost.** A process that merges updates decodes the rows of its pending migrations once; not measured.
- **Tests.** `AwaitedWriteTest`, `repro/history/migration_row_splits_transaction.py`.
