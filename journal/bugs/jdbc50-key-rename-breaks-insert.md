# Renaming a key broke an open prepared INSERT

- **Found by** an independent, model-run test of the clients and the operator's manual.
- **Symptom.** The INSERT failed with "no such column", although it did not name the key.
- **Cause.** The driver's RETURNING clause kept the key's names from the time of preparation.
- **Fix.** `KeyReturningStatement` derives the clause again after that compile error, and repeats the call if it has changed.
- **Cost.** None.
- **Tests.** `StatementTest`, `repro/clients/key_rename_breaks_prepared_insert.py`.
