# Subscribed laptops could not replace the corrupt file of the only depot (part60)

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** `recover` refused each laptop's snapshot with "this site needs all partitions", although the laptops together held every partition.

**Cause.** A corrupt `data.db` is replaced by one snapshot, which had to cover the site's subscription.

**Fix.** `recover` stores the snapshots until they have every partition. It then migrates each, merges the depot's log into it, and takes each partition from a snapshot that has all the others' batches of it.
`--allow-missing-partitions` gives up a partition that no laptop holds.

**What failed.** Widening the first snapshot and merging the others was rejected by reading: a merge brings only rows that have clocks. The first version let the cut follow the applied vector, so the next
`recover` refused a laptop that had just pushed.

**Cost.** Disk space for two copies of each snapshot. The depot gets the latest horizon of the laptops, so older unsent edits need the runbook's "Headquarters has lost old timestamps". If no snapshot has all batches
of a partition, which needs a truncated log or a late edit, `recover` refuses and names `restore`. Speed was not measured.

**Tests.** `partitions/recover_refuses_laptops_of_corrupt_depot.py`, `partitions/recover_combines_unequal_snapshots.py`.
