# jdbc45: RETURNING showed the appended key columns

- **Found by:** a model-run review of the driver's fixes.
- **Symptom:** With `RETURN_GENERATED_KEYS`, `executeQuery` of an `INSERT … RETURNING` had extra columns.
- **Cause:** The driver appends the key to the clause for `getGeneratedKeys`.
- **Fix:** `KeyReturningStatement` omits those columns from the result and its metadata.
- **Cost:** None.
- **Tests:** `StatementTest.hidesKeyColumnsFromReturningClause`.
