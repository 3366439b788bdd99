# An UPDATE shows on an earlier row with the same key (hold17, open)

- **Found by** a model-run review of the holds.
- **Symptom.** A site that is over ten days behind shows an UPDATE on a row that has since been deleted and inserted again, until it merges those two edits.
- **Cause.** The author has collected the INSERT's timestamp, so the UPDATE names none. Only an absent row is checked against the author's cut.
- **A fix failed.** It held an UPDATE whose INSERT is collected while an announced cut was uncovered, or while a DELETE and an INSERT of its key were held.
  Cuts are stored for all authors together. In an independent, model-run test, one laptop's lost cut therefore held other laptops' updates after a depot's restore, for ten minutes or,
  with depots down, for days. That is worse than the bug, so it was undone.
- **Not tried.** Storing the cuts of each author. Below feature level 4 no batch announces a cut.
- **Tests.** The expected failure in `BatchSchedulerTest`. `restore/lost_cut_holds_updates_of_other_laptops.py` guards the regression.
