# A second restore redates edits

Found by an independent, model-run test of the fixes to `restore` and `repair`. After an older and then a newer backup were
restored, old edits overwrote later ones. No release had it.

**Cause.** The older records were appended after the backup's, and timestamps increase along an outbox.

**Fix.** The two outboxes are [merged in the order of time](file45-restore-seals-unchecked.md).

**Tests.** `repro/operations/second_restore_redates_edits.py`.
