# A broken local trigger blocked an unrelated DROP

- **Found by** the project's own review.
- **Symptom.** While a trigger named a missing column, the driver refused every DROP or ALTER of a local table, view or index.
- **Cause.** The fix of [jdbc48](jdbc48-local-rebuild-breaks-trigger.md) attributed any such compile error to the transaction.
- **Fix.** Before it refuses, `LocalTriggerGuard` reads the committed schema. It accepts the commit if the write fails to compile
  there too, and no other object uses a changed one.
- **Cost.** One read-only connection for each write that fails to compile. An object in use still cannot change until the trigger
  is corrected, because SQLite reports only the first error.
- **Tests.** `LocalTriggerGuardTest`.
