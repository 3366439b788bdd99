# Half of a transaction shows after its row's inserter was restored

- **Found by** an independent, model-run test of the hold for missing rows.
- **Symptom.** A pinned reader that held a row's INSERT showed one side of a transfer to that row.
- **Cause.** The INSERT counted as applied once any batch of its author had a later clock. A batch on the restored site's fork has one.
- **Fix.** An INSERT that has arrived is awaited as that batch, not as a clock. One that is still in transit is compared by clock:
  a site does not record which clocks its applied batches contain, and a wrong guess would stop the updater.
- **Tests.** `AwaitedWriteTest`, the histories' `ModeledSite`, `repro/faults/restored_inserter_splits_transaction.py`.
