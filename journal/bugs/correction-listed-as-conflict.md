# Headquarters lists a correction as its own conflict (corr28, open)

- **Found by** a model-run reproduction of the admitted bugs.
- **Symptom.** A laptop overwrites a total before it has the correction, and headquarters lists the corrected value as `overwritten` until its next review of corrections.
- **Cause.** The entry is also the input of `CorrectionReview`, which replaces it by the late edits behind it.
- **Fix.** None yet. Not detecting the losses of corrections made the script pass, but five tests of `CorrectedRowTest`, `CorrectionExceptionTest` and `CorrectionGuardTest` then missed lost late edits. Hiding the entry needs its author, which the table lacks, and must end when no review can run, because the entry is then the only record of the loss.
- **Cost.** None.
- **Tests.** `corrections/headquarters_lists_correction_as_conflict.py`, an expected failure that depends on timing.
