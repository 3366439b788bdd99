# A restored depot served a revoked site

- **Found by** the project's process checker.
- **Symptom.** A depot that was restored into a new directory accepted edits of a laptop revoked since its backup.
- **Cause.** It served before it had compared its records with any peer.
- **Fix.** A depot whose `control.db` is new, repaired or from a backup serves no device and no snapshot until it has exchanged
  records with headquarters or a current depot. A restore over the directory keeps its records, and does not wait. A depot that is
  cut off before a revocation cannot be told from one in a fleet without that revocation, so it serves until the record arrives;
  otherwise no cut-off depot could serve.
- **Cost.** Such a depot is unavailable while it reaches no such peer. Devices fail over.
- **Tests.** `repro/limits/restored_depot_serves_revoked_site.py`.
