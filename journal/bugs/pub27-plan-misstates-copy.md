# The plan said that late edits go through a rebuild that changes the key

- **Found by** an independent, model-run test of migrations.
- **Symptom.** They were listed, not applied.
- **Cause.** The line's effect was recorded before the new key was known.
- **Fix.** It is corrected once the table turns out to be new.
- **Cost.** None.
- **Tests.** `repro/sizes/plan_misstates_late_edits.py`.
