# A revocation by name left a session open

- **Found by** an independent, model-run test of the fixes. No release had it.
- **Symptom.** A watching laptop kept pushing.
- **Cause.** Only new connections were tested.
- **Fix.** Open ones are tested at each change of the records.
- **Cost.** None known.
- **Tests.** `repro/depots/name_revocation_keeps_session.py`.
