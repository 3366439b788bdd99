# A joining site skipped a first-row trigger beside a parent lookup

- **Found by** an independent, model-run test of local objects.
- **Symptom.** A trigger for the first row of a group never acted.
- **Cause.** Any lookup in the table made the replay of [local24](local24-join-sees-later-rows.md) keep all other rows.
- **Fix.** If the lookups follow one column to the primary key, `ParentFirstOrder` sorts the rows, and the replay starts from an
  empty table. Each lookup finds the same row as before.
- **Still open.** Two reference columns, a cycle, a join, a further condition in the group's query, and a table with a collation
  whose key is not the rowid. A snapshot does not record the insertion order.
- **Cost.** Such a join sorts the table in temporary storage.
- **Tests.** `JoinedLocalObjectsTest`, `repro/usage/join_trigger_needs_insertion_order.py`.
  `repro/usage/join_trigger_reads_two_references.py` fails.
