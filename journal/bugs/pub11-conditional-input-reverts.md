# A late write of a dropped column reverted another column

- **Found by** an independent, model-run test of migrations.
- **Symptom.** After `SET phone = mobile WHERE phone IS NULL; DROP mobile`, a late write of `mobile` replaced a migrated site's
  phone with the old one.
- **Cause.** The result took the timestamp of every dropped input, also in rows that ignore it.
- **Fix.** The planner passes on only the timestamps of the column's own predecessor and of the inputs that count in every row
  (`UnconditionalInputs`). Another input still goes through the expression, loses to a write of the result, and is listed as
  dropped. Deciding per row was rejected: a later arrival can change the condition, and would then need an overridden value that no
  site has kept.
- **Cost.** In a row that does use such an input, a write of the result now wins even if it is earlier. Migrations that are
  already published keep their rule, so that sites agree.
- **Tests.** `LateEditListingTest`, the generated histories, `repro/usage/late_input_reverts_other_column.py`.
