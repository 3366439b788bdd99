# `revoke` hit a name's former laptop

- **Found by** an independent, model-run test of the fix for admin1.
- **Symptom.** A restored only depot reported success, and the present laptop of that name kept syncing.
- **Cause.** Only that laptop had its enrollment.
- **Fix.** An unconfirmed headquarters also revokes the name: sites refuse every certificate of that name that was issued earlier,
  and headquarters revokes each by id once it learns of it. This replaces the refusal that admin1's fix made.
- **Cost.** One optional field in a revocation.
- **Tests.** `repro/depots/revoke_hits_outdated_site.py`.
