# Ending a fork lost the edits of a lost laptop

**Found by** an independent, model-run test of the runbook.

**Symptom.** Edits that the abandoned headquarters had confirmed were gone, if their author's directory no longer existed.

**Cause.** `export --missing-from` wrote only the site's own edits.

**Fix.** `ForeignWrites` adds the other authors' missing writes from the row clocks, in the order of their timestamps. Scripts now overlap, so the replay must not depend on their order.

**Cost.** Each script has the whole branch's edits, which the export holds in the heap.

**Tests.** `ExportReplayTest.abandonedBranchExportsEditsOfOtherAuthors`; `fork_procedure_drops_lost_laptops_edits.py`.
