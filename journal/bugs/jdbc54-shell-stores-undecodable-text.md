# The shell stored U+FFFD for input that was not UTF-8

- **Found by** an independent, model-run test of the clients.
- **Symptom.** On an ISO-8859-1 terminal, each non-ASCII character became U+FFFD without an error.
- **Cause.** The terminal's decoder replaces invalid bytes. Only the SQL argument and standard input were checked.
- **Fix.** The shell applies the argument's check before it runs SQL.
- **Cost.** An intended U+FFFD must be typed as `char(65533)`.
- **Tests.** `SqlExecutorTest.shellRefusesUndecodableInput`, `repro/operations/shell_stores_undecodable_text.py`.
