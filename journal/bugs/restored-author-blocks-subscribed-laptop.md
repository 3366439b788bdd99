# Subscribed laptops held the edits of a restored site

**Found by** an independent, model-run test of partitioned fleets under faults.

**Symptom.** Headquarters was restored from a backup over 64 batches old, regained its edits and wrote again. A one-region laptop held those writes as `predecessor`.

**Cause.** The restored file still took the backup's last batch of each partition for a head, and linked to it. The laptop had applied and forgotten that batch.

**Fix.** The rule for [old duplicates](failover-holds-edits-at-subscribed-laptop.md) now covers every head: `SealedBatches.createLinker` omits a forgotten one that a later batch of
its partition has passed. It keeps one that the site holds, or that ends a branch which no depot has confirmed.

**Cost.** A subscribed site does not await a confirmed batch of an abandoned branch that is over 64 batches older than the author's next, [unless the author regained it early](rec56-abandoned-branch-is-skipped.md).

**Tests.** `tests/system/partitions/restored_author_blocks_subscribed_laptop.py`, `DuplicateDeliveryTest.restoredAuthorLinksToNoForgottenHeadOfItsBackup`.
