# `digest --depot` did not record a clock refusal

**Found by** an independent, model-run test of clocks and collected history.

**Symptom.** The fast edit won after the correction.

**Cause.** Only rounds called `ClockRecorder.recordRefusal`.

**Fix.** The digest comparison calls it too.

**Cost.** None measured.

**Tests.** `repro/history/digest_refusal_not_recorded.py`.
