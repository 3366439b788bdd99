# A pinned site kept a version without its rows

- **Found by** an independent, model-run test of the migration fixes.
- **Symptom.** A site learned of migrations after its horizon had passed them. Pinned, it showed unconverted values and
  an empty table, and `sync` exited 0.
- **Cause.** It migrated and held the residual edits for their clocks, which it cannot fetch while a version beyond its
  pin drops a column of the table.
- **Fix.** Partial: such a site keeps its version and reports why. Any other site whose horizon has passed the
  publication still shows the version before its rows, until it has fetched the clocks.
- **Cost.** The site migrates only after `unpin`.
- **Tests.** `repro/regressions/version_without_rows_after_collection.py`.
