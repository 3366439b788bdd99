# A late value is unlisted if the new schema has written its copy twice (corr84)

- **Found by** the model-run load of a partitioned fleet, once. A generated history then showed it in most seeds, and an independent, model-run test of the core found it too.
- **Symptom.** A late value's correction yields to work on the new schema, and no site lists the value. With one write of the copy it is listed.
- **Cause.** The second write names the first, which is later than the correction, so the loss is undetermined. `ConflictDetector` discards such a loss of a received own write as a duplicate, and `CorrectionReview` reads only the conflicts.
  The first guess was the DELETE of the source row in that record, which was irrelevant.
- **Fix.** Headquarters keeps that loss for a correction.
- **Cost.** By reading, a restored headquarters can list a value needlessly, if it regains the correction after two writes of which the first had seen it.
- **Tests.** `corrections/second_new_write_hides_late_value.py`, `YieldedCopyHistoryTest`.
