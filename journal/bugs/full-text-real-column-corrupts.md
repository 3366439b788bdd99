# A full-text index over a REAL column became corrupt for an older client (client12)

**Found by** an independent, model-run test of the clients.

**Symptom.** After a merge of 0.1 + 0.2, SQLite 3.40 did not find "0.3". After it deleted the row, a prefix search reported a malformed database.

**Cause.** The index stores the tokens of the value's text. The bundled SQLite prints 17 digits and clients before 3.52 print 15, so the client's trigger deleted other tokens than sync had inserted.

**Fix.** The triggers and the content of the index [round real numbers](../full-text-rounding.md). That entry has the rejected options, the cost and what remains.

**Tests.** `full_text_real_column_corrupts.py`; `FullTextRoundingTest`, which generates values for five kinds of index.
