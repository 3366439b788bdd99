# A revocation blocked the repetition of `enroll --csv`

- **Found by** an independent, model-run test of the clients and the operator's manual.
- **Symptom.** The other sites of the file stayed enrolled without credentials.
- **Cause.** The stored credentials counted only if every one was still enrolled.
- **Fix.** One enrolled site proves that the enrollment committed. The command writes and reports the unrevoked ones.
- **Cost.** None.
- **Tests.** `repro/operations/revocation_blocks_repeated_enrollment.py`.
