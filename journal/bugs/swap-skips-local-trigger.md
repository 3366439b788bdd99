# An UPDATE that swapped two columns did not fire a local trigger

**Found by.** `OnlineMigrationFuzzTest`, seed 8, after the fix of inferred renames.

**Symptom.** After `UPDATE t SET d = a, a = d`, the trigger had not fired for any row.

**Cause.** `ReusedNames` saw that each name now has the other column's values, and detached the trigger as for a rebuild.

**Fix.** A column's name counts as reused only if a step renames it.

**Tests.** `OnlineMigrationFuzzTest`, `ReusedNameTest`.
