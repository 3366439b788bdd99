# A new CHECK on an existing table could reject every assigned key

- **Found by** an independent, model-run test of the clients.
- **Symptom.** `migrate` only warned, and then each INSERT without a key failed.
- **Cause.** `TableRules.checkKeyBounds` refused only new tables.
- **Fix.** It also refuses the bound on a table that had none.
- **Tests.** `repro/clients/added_check_bounds_key.py`.
