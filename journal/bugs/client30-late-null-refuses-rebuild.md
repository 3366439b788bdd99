# One late NULL made `migrate` refuse each later rebuild of its table (client30)

**Found by** an independent, model-run test of the clients.

**Symptom.** A rebuild added NOT NULL, and a late row had NULL. The next rebuild, which added an unrelated column, failed with "NOT NULL constraint failed".

**Cause.** Sites store that NOT NULL as a CHECK, but the file's new table declares the real constraint. `MergedViolations` excused only UNIQUE and CHECK.

**Fix.** It also turns that NOT NULL into a CHECK on its copy, if a table of the statement has merged NULLs in a column of the same name. The copy may have no more NULLs than that table.

**Limit.** A rebuild that also renames the column is still refused, and names the row.

**Cost.** One more count of the violations after such a failure. Not measured.

**Test.** `late_null_refuses_next_rebuild.py`, which also checks that a file that adds a NULL is refused.
