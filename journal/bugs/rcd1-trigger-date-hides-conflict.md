# A trigger that computed a date hid every conflict of its column

- **Found by** an independent, model-run check of recorded requests.
- **Symptom.** Two users entered a due date. The lost one was not listed, because a trigger that neither had fired sets that column to `date('now', '+30 days')`.
- **Cause.** Any assignment that read the clock marked its column as a modification time. Corrections already had a stricter rule.
- **Fix.** Invariant: only the time of any change is nobody's work. Conflicts now share that rule (`TimeTriggerRules`), and exclude a time with an offset. An upgrade renews the marks, which shows the entries that 0.4.0 had hidden.
- **First attempt (fcl2).** An independent, model-run test of the fix still hid values under `new.done AND NOT old.done` and with `unixepoch() + 86400`. Each term of a condition must now compare old with new, and no addition counts as the current time.
- **Cost.** A modification time with a fixed zone offset, such as `'+9 hours'`, or one that is concatenated, is listed.
- **Tests.** `conflicts/trigger_date_hides_manual_conflict.py`, `conflicts/event_trigger_hides_manual_conflict.py`, `ConflictTest`.
