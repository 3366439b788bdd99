# A site that regained its own write late did not list its loss (list30)

- **Found by** a model-run audit of the journal, as the remainder of [list1](late-delivery-loses-unlisted.md).
- **Symptom.** Headquarters lost its disk, and regained its own write from a laptop after two weeks. The write had lost meanwhile, and was not listed.
- **Cause.** The restored file had been in contact all the time, so it took each of its writes for delivered at once.
- **Fix (part).** A site that merges an unapplied batch of its own from the log records that time as the batch's delivery.
- **Still open.** A depot on 0.4.0 does not tell a laptop when it received that laptop's write.
- **Cost.** If the fleet did have such a write, and a laptop replaced it after collecting its clock, it is listed as `undetermined`. Speed was not measured.
- **Tests.** `conflicts/depots_regained_write_loses_unlisted.py`. The open part: `upgrade/write_relayed_to_old_depot_loses_unlisted.py`.
