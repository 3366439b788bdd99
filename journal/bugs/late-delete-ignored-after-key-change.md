# A late DELETE was ignored after a key change

**Found by** an independent, model-run test of migrations.

**Symptom.** The deleted row stayed on every site, and a late key change left both keys.

**Cause.** The planner took a table for a lookup table if any token of its INSERT was DISTINCT, GROUP, IGNORE, CONFLICT or EXCEPT, and no correction deleted rows of such a table.

**Fix.** `LookupRows` retains a row only if the file stores nothing but identifying values in its table, the table replaces none of the same name, and the row keeps its parents. The first attempt deleted all unused lookup rows, which broke the documented rule and endangered undeclared references.

**Cost.** None.

**Tests.** `tests/system/corrections/late_delete_ignored_after_key_change.py`, `CorrectedRowTest`.
