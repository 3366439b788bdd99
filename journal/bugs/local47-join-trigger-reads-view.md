# A joining site's trigger missed rows that it read through a view

- **Found by** an independent, model-run test of the fixes to local objects.
- **Symptom.** A `local_*` table lacked rows on the joining site.
- **Cause.** The fix of [local30](local30-join-needs-insertion-order.md) emptied the table after analyzing only the direct queries.
- **Fix.** `ParentFirstOrder` does not apply if the triggers reach a view or another trigger that names the table.
- **Cost.** local30 stays open for those triggers.
- **Tests.** `JoinedLocalObjectsTest`, `repro/usage/join_trigger_reads_view.py`.
