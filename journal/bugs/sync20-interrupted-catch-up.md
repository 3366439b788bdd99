# A catch-up on a slow link started again in every round

- **Found by** an independent, model-run test of depots.
- **Symptom.** Six syncs received 420 MB and applied no row.
- **Cause.** Changed rows resume only within one round, and every round chose them again.
- **Fix.** A marker file records the attempt until a pull completes. Meanwhile a slow link uses the log, or a whole snapshot if
  the log does not reach back. Both resume.
- **Cost.** The interrupted transfer is lost once, and the log can be larger than the changed rows.
- **Tests.** `repro/depots/interrupted_catch_up_restarts.py`.
