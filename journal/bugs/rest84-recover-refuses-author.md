# `recover` refused the author of edits that headquarters held (rest84)

**Found by** an independent, model-run test of restores and the runbook.

**Symptom.** The runbook's own `sync` let the author collect its timestamps. `recover` then failed, and every other laptop's `sync` exited with 1.

**Cause.** `recover` dated the collected writes, but the check before the merge still counted the held batches as collected edits that headquarters lacks.

**Fix.** That check passes for a snapshot whose collected writes are dated.

**Cost.** Such edits get the latest time that they can have had, with a warning.

**Tests.** `restore/recover_refuses_author_of_held_edits.py`.
