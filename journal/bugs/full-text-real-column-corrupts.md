# A full-text index over a REAL column becomes corrupt for an older client (client12, given up)

**Found by** an independent, model-run test of the clients.

**Symptom.** After a merge of 0.1 + 0.2, SQLite 3.40 did not find "0.3". After it deleted the row, a prefix search reported a malformed database.

**Cause.** The index stores the tokens of the value's text. The bundled SQLite prints 17 digits and clients before 3.52 print 15, so the client's trigger deleted other tokens than sync had inserted.

**Fix.** None. One was [built and undone](../full-text-rounding.md).

**Tests.** `full_text_real_column_corrupts.py`, an expected failure.
