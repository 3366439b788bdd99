# A depot on 0.4.0 merges batches of feature level 5

- **Found by** an independent, model-run test of upgrades.
- **Symptom.** After `raise-level --past` had skipped a depot on 0.4.0, that depot could write the bytes of an UPDATE into another column (ops3). It also applied headquarters' confirmations without recording them, so after its upgrade it and its laptops waited for them for good (ops2).
- **Cause.** Level 5 changed what a batch's body can hold and what a notice means, and kept the header's version. The design assumed that an old depot cannot read such a batch, and no test raised the level past a 0.4.0 depot.
- **Fix.** Invariant: a release merges only batches that it understands. At level 5 every sealed batch, envelope and notice starts with a byte that 0.4.0 refuses as an unknown version. Its stream then stops merging there, and continues after the upgrade. A new header version was rejected, because envelopes have version 2 and no segment, and version 3 has one.
- **Cost.** One byte per batch. A skipped depot merges nothing from upgraded sites, also no INSERT that it could read.
- **Tests.** `upgrade/old_depot_misreads_update.py` and `upgrade/old_depot_discards_confirmation.py`.
