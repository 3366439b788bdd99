# An application's collation

Found by an independent, model-run test of the operator's tools. Replacing a corrupt file dropped a local table that names an
application's collation or function.

**Cause.** CREATE TABLE fails without them.

**Fix.** Stubs exist while the table is created. If its rows or indexes need one, SQLite's transfer optimization then copies the table's
and the indexes' records from the corrupt file in stored order. The stub collation sorts each new entry last, and no function runs.

**Given up.** Such an index of a replicated or damaged table cannot be built without the application's code, because the rows differ.
That loss is reported, as is that of a table which uses one such collation both ascending and descending.

**Tests.** `LocalTableSalvageTest`; `repro/operations/salvage_drops_collated_table.py` and `salvage_drops_collated_key.py`.
