# A late value of a dropped input was listed nowhere

- **Found by** an independent, model-run test of migrations.
- **Symptom.** After `SET phone = mobile WHERE phone IS NULL; DROP mobile`, a late mobile number of a customer with a phone was
  in no table, list or archive.
- **Cause.** A dropped column that a transform reads counted as continued in every row.
- **Fix.** Such an input is now listed as dropped ([pub11](pub11-conditional-input-reverts.md)). For migrations that are already
  published, the check of [pub7](pub7-replaced-write-unlisted.md) lists it in the rows that ignore it.
- **Cost.** It is also listed in the rows that use it.
- **Tests.** `LateEditListingTest`, `repro/usage/unused_transform_input_vanishes.py`.
