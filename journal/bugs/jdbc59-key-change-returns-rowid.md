# A prepared INSERT returned the hidden rowid after a key change

- **Found by** an independent, model-run test of the clients.
- **Symptom.** After a rebuild changed an `INTEGER PRIMARY KEY`, a statement prepared earlier without `RETURN_GENERATED_KEYS` returned the rowid.
- **Cause.** Its `KeySource` was selected only when it was prepared.
- **Fix.** `getGeneratedKeys()` selects it again, and returns no row instead of a wrong key.
- **Still open.** The key is missing. The statement has no RETURNING clause, and a later query by rowid could find another row.
- **Cost.** One schema query per `getGeneratedKeys()` of a prepared rowid insert without the flag.
- **Tests.** `StatementTest.omitsRowidAfterKeyTypeChange`; `repro/clients/key_change_returns_rowid.py`, expected to fail.
