# Reserved bytes defeated the salvage of a damaged schema page

- **Found by** a model-run comparison of the page-level code with SQLite's source.
- **Symptom.** If the adopted file reserved bytes in each page, one damaged page of `sqlite_schema` cost all unsent edits and local tables.
- **Cause.** `SchemaTableRecovery` set page 1's content start to the page size. SQLite requires the usable size, and rejected the page.
- **Fix.** It subtracts the header's reserved size. By reading, `PageScrubber` and the page writer already did, and the other readers copy whole pages.
- **Test.** `corruption/reserved_bytes_defeat_salvage.py` damages the schema, a table and the outbox at page sizes 512, 4,096 and 65,536.
- **Remains.** `StagedReplica` creates its base without reserved bytes, so such a site merges a unit of over 200,000 edits under the write lock (19 s against 0.4 s for 2 million rows, one run each).
