# A restored laptop's transactions showed out of order after pruning

- **Found by** an independent, model-run test of the replication fixes.
- **Symptom.** A pinned reader showed transaction 2 without the regained transaction 1.
- **Cause.** The laptop tells its own branch from the regained one by its sealed batches, and deleted those after 30 days.
- **Fix.** It keeps them from a fork on, while the fork is among its last 64 batches, and also compares the hash of its head.
- **Cost.** Up to 64 sealed batches stay for longer.
- **Tests.** `AwaitedWriteTest`, `repro/faults/restored_laptop_order_after_pruning.py`.
