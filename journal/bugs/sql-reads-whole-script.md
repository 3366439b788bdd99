# `syncline sql` exhausted its heap on an export of photos

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** A script with 100 MB of blobs failed with an `OutOfMemoryError`.

**Cause.** The command held the script, and then a copy of each statement. A replay also held the values of all unsealed edits.

**Fix.** It splits the input as it reads, and moves the text of writes beyond 16 MiB to a temporary file. A replay reads unsealed values from the tables, and passes values above 1 MiB through a temporary table.

**Cost.** Free disk space of the script's size. One statement is still [held several times](rec54-large-text-exhausts-heap.md).

**Tests.** `export_of_photos_exhausts_sql_heap.py`.
