# An application's collation

Found by an independent, model-run test of the operator's tools. Replacing a corrupt file dropped a local table that names an
application's collation or function.

**Cause.** CREATE TABLE fails without them.

**Fix.** Stubs exist while the table is created. They never order an index or compute a value, so objects that need that are still
only reported, and stay in `corrupt-N`.

**Tests.** `repro/operations/salvage_drops_collated_table.py`; `salvage_drops_collated_key.py` shows what remains.
