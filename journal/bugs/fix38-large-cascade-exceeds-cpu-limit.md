# A cascade to millions of local rows exceeded the CPU limit after a trial run (fix38)

**Found by** an independent, model-run test of the fixes to local triggers. The fix of local72 caused it.

**Symptom.** In a merge of two changes, a firing whose cascade reached 3 million rows was undone and listed.

**Cause.** The action ran one query of `ReferenceTrace` for each child.

**Fix.** An action tests no child if no change moves a child of its foreign key. Otherwise it queries the trace for each child only if a change moves one from that parent.

**Limit.** A parent that has millions of children and loses one in the same merge still needs a query for each.

**Cost.** None known. Not measured.

**Test.** `local_objects/large_cascade_exceeds_cpu_limit.py`.
