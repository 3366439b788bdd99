# A restored clock exposed one value of a held UPDATE

- **Found by** an independent, model-run test of recorded histories.
- **Symptom.** During a replay, a transformed column showed a held value before the rest of its UPDATE.
- **Cause.** The lower bound of a hidden column carried the held value, and another batch derived the live column from it.
- **Fix.** That of [sync58](sync58-bound-overrides-transform.md).
- **Cost.** None known.
- **Tests.** `repro/history/restored_clock_blocks_transform.py --held-value`.
