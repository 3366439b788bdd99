# The replica is a plain SQLite file, merged in key order

**Problem.** 500,000 edits are about 10 MB on the wire and dirty 670 MB of pages. Applications must
keep their own drivers, upserts and query speed.

| Option | Outcome |
|---|---|
| An LSM store, or delta tables under views | Not built. It would write about 10 MB, but moves the cost to every query |
| A clock row per cell, applied in arrival order | Not built. An earlier prototype took 8.0 s in one transaction against 3.0 s for plain SQLite, and cr-sqlite's file is 3.5x |
| Fold per row, sort, write each row once | Chosen |

**Row clocks in blocks.** The alternative is a side-table row per edited row, which an earlier prototype put at
4.2 s against 3.0 s. Packing about 30 consecutive clocks into one 900-byte blob replaces two statements
per row by a few per block, and lets other cores do the encoding. The file grows by 0.3% in the main
job. The per-row form was not built here, so the gain of blocks alone is not measured.

**No trigger guard.** A `WHEN NOT merging` guard costs every local write and every merged row, and
would have to be spliced into the application's own triggers. sqlite-jdbc does not expose
`SQLITE_DBCONFIG_ENABLE_TRIGGER`. Instead the merge connection deletes the triggers from
`sqlite_schema` inside a savepoint, reloads its schema and rolls back. SQLite keeps the parsed schema
while the cookie is unchanged. Because that rests on caching, a probe trigger is tested at both ends of
each transaction, and a reload in between aborts it.

**Batches of independent chunks.** A transaction can exceed the heap, and a commit cannot be refused
afterwards. Sorting a whole batch would need an external sort. The merge is a join, so chunks only have
to be sorted by themselves and applied in one transaction.

**Failure isolation by bisection.** A savepoint per batch makes SQLite copy each touched page to a
sub-journal. Failures are rare, so the merge rolls back and bisects instead.
