# Hundreds of ordinary migrations exhausted the heap of `migrate`

- **Found by.** An independent, model-run test.
- **Symptom.** Out of memory beyond 400 files on 40 tables.
- **Cause.** Each connection and the planner kept every column of every table for every version.
- **Fix.** Equal tables share their columns and lineage, and connections share decoded migrations (`WeakInterner`). The encoded migrations still grow with versions times columns.
- **Cost.** Not measured.
- **Tests.** `repro/schema/many_versions_exhaust_heap.py`.
