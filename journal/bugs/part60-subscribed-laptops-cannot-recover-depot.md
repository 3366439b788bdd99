# Subscribed laptops cannot replace the corrupt file of the only depot (part60, open)

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** `recover` refuses each laptop's snapshot with "this site needs all partitions", although the laptops together hold every partition. Nothing is lost.

**Cause.** A corrupt `data.db` is replaced by one snapshot, which must cover the site's subscription.

**Options.** None was implemented. Widening the first snapshot is wrong: a later `mergeSnapshot` brings only rows that have clocks, so the depot would serve the other partitions without their adopted and collected rows. A fix must collect the snapshots in a staging file, copy the rows and collection cuts of each gained partition, and install the file once it covers every partition. It also needs a way to give up a partition that no laptop holds.

**Workaround.** Restore a backup of the depot, and then run `recover` with each laptop's snapshot.

**Test.** `tests/system/partitions/recover_refuses_laptops_of_corrupt_depot.py`, an expected failure.
