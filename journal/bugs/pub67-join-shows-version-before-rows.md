# A joined site showed a version without its rows

- **Found by** an independent, model-run test under load.
- **Symptom.** After `join`, the rows of the latest migration were absent until the first sync.
- **Cause.** The snapshot's horizon had passed that migration, and `SiteJoiner` applied it without awaiting row clocks.
- **Fix.** `join` applies migrations as `sync` does.
- **Cost.** Such a site stays at the snapshot's version until its first sync.
- **Tests.** `repro/history/join_shows_version_before_rows.py`.
