# A clock refusal during a repair was not stored

- **Found by** an independent, model-run test of clock errors.
- **Symptom.** A fast clock's edits won although a depot had refused `repair` under that clock.
- **Cause.** As in [clock4](clock4-digest-refusal.md): the download of the reference only reported the refusal.
- **Fix.** It stores the refusal, for `snapshot` too.
- **Tests.** `repro/history/repair_refusal_not_recorded.py`.
