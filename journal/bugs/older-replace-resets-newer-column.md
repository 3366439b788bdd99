# With recursive_triggers, an older REPLACE erased newer columns

**Found by** an independent, model-run test of the manual's statements.

**Symptom.** A laptop that lacked an added column ran REPLACE, and the column became NULL on every site.

**Cause.** The pragma fires the DELETE triggers for the replaced row, so the edit had a DELETE before its INSERT.

**Fix.** The reconciler removes a DELETE that lies between the start and the end of an INSERT of the same key.
A test in the trigger was rejected, because it cannot know whether the INSERT will end.

**Cost.** Such a REPLACE makes readers of the outbox start again once.

**Tests.** `OldApplicationTest.replaceOfOlderVersionKeepsNewerColumn`; `older_replace_resets_newer_column.py`.
