# A held late batch made a transform read an overwritten input

- **Found by** an independent, model-run check of recorded histories.
- **Symptom.** A pinned laptop showed price 500, quantity 3 and total 300.
- **Cause.** Restoring the row's clock gave the value that the held write hides the time zero, and the older input that it had
  replaced its real timestamp. That input won the next evaluation.
- **Fix.** The lower bound follows the restored inputs of its column.
- **Cost.** None measured.
- **Tests.** `repro/history/held_late_batch_revives_old_input.py`.
