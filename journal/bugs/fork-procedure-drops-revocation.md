# Ending a fork undid a revocation

**Found by** an independent, model-run test of the runbook.

**Symptom.** A laptop that was revoked on the abandoned branch could sync again.

**Cause.** The procedure restores into a new directory, and replaces every other copy of the signed record.

**Fix.** `export --missing-from` gives the other site every signed record that is not a publication, as a restore over the directory does.

**Cost.** That command now writes to the other site's `control.db`.

**Tests.** `fork_procedure_drops_revocation.py`.
