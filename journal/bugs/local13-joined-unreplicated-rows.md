# A joined site lacked a migration's unreplicated rows

Found by an independent, model-run test of local objects. A table of settings was empty on a new laptop.

**Cause.** The snapshot emptied the table, and the join filled only tables named `local_*`.

**Fix.** The snapshot records that it emptied tables, and the joining site fills them.

**Cost.** One metadata key, which earlier releases ignore.

**Test.** `repro/schema/joined_site_lacks_local_rows.py`.
