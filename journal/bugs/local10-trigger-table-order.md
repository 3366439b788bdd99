# A child row's trigger missed its parent

Found by an independent, model-run test of local objects. A laptop indexed NULL for the name of a job's site.

**Cause.** A merge wrote the tables in creation order.

**Fix.** With local triggers it writes parents before children, and otherwise tables without triggers first. It still
folds the edits per row, so the DELETE trigger of a child does not see a parent that the same merge deletes.

**Cost.** One query of foreign keys per table and merge; not measured.

**Test.** `JoinedLocalObjectsTest`, `repro/usage/local_triggers_fire_in_table_order.py`.
