# A restored site's transactions showed out of order

- **Found by** the process checker.
- **Symptom.** A restored laptop regained its transaction 1 and committed 2. A pinned reader showed 2 without 1.
- **Cause.** The copy continued its chain from the head in the backup, so nothing ordered its batches after the regained ones.
- **Fix.** A seal names the latest regained batch by its time, in `predecessorClock` (`ChainHead.withForkClock`), and readers
  await it. The head does not move, so a forged batch cannot block the device: `skip` or its report as `revoked_depot` ends the
  wait. Earlier releases accept the value and do not wait.
  A replay of late batches waits too, since they store the writes that they need (sync16).
- **Cost.** Later transactions are held while the regained one is. Of several unordered branches, only the latest is named.
- **Tests.** `AwaitedWriteTest`, `repro/faults/k19_restored_laptop_order.py`.
