# A revocation by name depended on the clock

- **Found by** an independent, model-run test of the fixes. No release had it.
- **Symptom.** After a record with a future date, the revoked laptop kept syncing.
- **Cause.** Issue times decided whether a certificate preceded the revocation.
- **Fix.** A later certificate has a start date that is derived from the revocation's id. Every other one is revoked.
- **Cost.** A name that a restored headquarters enrolls before it has regained such a revocation must be enrolled again.
- **Tests.** `repro/depots/name_revocation_misses_future_certificate.py`.
