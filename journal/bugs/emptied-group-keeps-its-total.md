# An emptied group kept its total

**Found by** an independent, model-run review of the correction code.

**Symptom.** After a customer's only job had moved, both invoices included its price.

**Cause.** The planner took a table for a lookup table if any token of its INSERT was DISTINCT, GROUP, IGNORE, CONFLICT or EXCEPT, and no correction deleted rows of such a table.

**Fix.** `LookupRows` retains a row only if the file stores nothing but identifying values in its table, the table replaces none of the same name, and the row keeps its parents. The first attempt deleted all unused lookup rows, which broke the documented rule and endangered undeclared references.

**Cost.** None.

**Tests.** `tests/system/corrections/emptied_group_keeps_its_total.py`, `CorrectedRowTest`.
