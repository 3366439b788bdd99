# A copy of a laptop hid that laptop's late values

- **Found by** an independent, model-run test of recorded requests against every promise.
- **Symptom.** A missing laptop's backup was restored on a spare, which synced before a migration. When the laptop was found, a value of it that a transform replaced was listed nowhere.
- **Cause.** A migration records one clock for each author, and an edit up to that clock counts as included. The earlier edits of another copy of that author are not.
- **Fix.** Headquarters records whether it had every included edit when it applied the migration. If so, each write that is new to its row afterwards is late, whatever its clock.
- **Still open.** The author lists none of those values, and can list the copy's timely value as `dropped` (rcd9). It also migrates without its correction (rcd10).
- **Failed attempt.** A site treated its batches that were sealed after the publication as late, whatever their clocks. It listed their values, and postponed the migration until headquarters had confirmed an edit of that author.
  Both scripts passed, but an ordinary restore broke. A restored site seals the unsent edits of its backup again although the original had sent them in time.
  It then listed a timely value as `dropped`, and did not apply a corrected file although headquarters was running: that sends no confirmation for a batch that it already has. It was undone.
  A site cannot tell whether a copy has sent its edits. Only headquarters knows, and its confirmations name a clock, which here is already covered. They would have to name batches.
- **Cost.** A value in headquarters' `_syncline_meta` for each migration that can discard late edits.
- **Tests.** `migrations/copy_of_laptop_loses_late_values_unlisted.py`. `migrations/copy_of_laptop_omits_own_late_values.py` and `corrections/copy_of_laptop_hides_own_late_edit.py` are expected failures.
