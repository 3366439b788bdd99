# A correction of under a second is applied but not recorded (open)

- **Found by** an independent, model-run test of clock errors.
- **Symptom.** A restored backup sends edits again with other times, and lists false conflicts.
- **Cause.** A refusal's delay moves earlier edits by under a second, and a seal records only larger corrections.
- **Attempt.** Discarding smaller corrections passed the script, but failed `RestampingTest.movesEditsOnlyBySmallAdjustment`, so it was undone.
  Recording them was not tried: routine adjustments would displace real errors from the eight corrections that depots keep.
- **Tests.** `repro/history/subsecond_restamping_not_recorded.py` is expected to fail.
