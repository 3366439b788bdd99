# An old application's DELETE ran a foreign-key action that 0.4.0 had published as compatible (client62)

**Found by** an independent, model-run test of the client fixes.

**Symptom.** A pinned application deleted a job, or changed its key under `ON UPDATE SET NULL`. Rows of a table that it does not know were deleted or reset on every site.

**Cause.** `ReplaceActionGuards` covered only REPLACE, and only ON DELETE actions.

**Fix.** The guards also record each unfinished DELETE and UPDATE of the parent. An action that would delete or reset a child then fails the
statement, as the NO ACTION key that `migrate` now demands would. The error names the table and the version to upgrade to. ON UPDATE CASCADE still runs.

**Rejected on paper.** Failing every DELETE of a child without a parent: a user must be able to remove an orphan that a merge left.
A guard on the parent: it cannot tell whether the client has foreign keys on.

**Cost.** The old application can no longer delete such a parent. Its UPDATEs and DELETEs of that table write two more rows of a state table, only on such sites. Not measured.

**Tests.** `OldApplicationTest.deleteAndKeyChangeRunNoDestructiveAddedAction`. `replaceRunsNoAddedForeignKeyAction` asserted the cascade of a DELETE, and now asserts the refusal.
