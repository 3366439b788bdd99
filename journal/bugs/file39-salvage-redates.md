# The salvage redates readable edits

Found by an independent, model-run test of the fixes to `restore` and `repair`. With damaged commit points, intact edits were
redated or lost, without a warning.

**Cause.** The salvage cleared the outbox and recorded the differences at the present time.

**Fix.** If no record precedes a merge or migration, its commit point is recreated. Edits that must be recorded again are
reported.

**Tests.** `repro/operations/salvage_redates_readable_edits.py`.
