# jdbc19: a leading PRAGMA ran outside its transaction

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `user_version` survived `rollback()`, and `defer_foreign_keys` had no effect.
- **Cause:** No pragma began a transaction.
- **Fix:** Those that a rollback undoes begin one, as do ANALYZE and REINDEX. Connection settings do not, because `foreign_keys` has no effect in a transaction and pools set them on idle connections.
- **Cost:** With auto-commit off, these statements need `commit()`.
- **Tests:** `StatementTest.beginsTransactionAtPreparedPragma`; `repro/clients/pragma_escapes_rollback.py`.
