# Restoring a held row overwrote a later UPDATE

- **Found by** an independent, model-run test of the repair fixes.
- **Symptom.** `compare --keep site` inserted the values from before an UPDATE that the site had received.
- **Cause.** The INSERT had only the held values. The UPDATE was in the clock of the missing row, or in the quarantine if that clock showed the row.
- **Fix.** Held values keep their clocks and are joined with the row clock. A row that blocks the quarantine is restored without an edit, and compared after those batches have applied.
- **Cost.** That case can need a second `--keep site`. An UPDATE that the site has not merged for another reason is concurrent with the INSERT, and loses.
- **Tests.** `repro/limits/held_row_overwrites_later_update.py`, `repro/limits/held_row_overwrites_quarantined_update.py`, `ContentComparisonTest`.
