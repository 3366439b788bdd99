# A partial index with LIKE omitted a blob for Debian's SQLite (client15)

**Found by** an independent, model-run test of the clients.

**Symptom.** After a merge of a blob in a TEXT column, a query through `WHERE note NOT LIKE 'test%'` missed the row.

**Cause.** A build with `SQLITE_LIKE_DOESNT_MATCH_BLOBS` computes another result than the bundled one, and the rules went by the declared type.

**Fix.** A blob that can reach LIKE or GLOB is one of the [values that mask an index](../value-dependent-indexes.md).

**Cost.** Sync scans a changed table that has such an index.

**Test.** `like_index_omits_blob_row.py`.
