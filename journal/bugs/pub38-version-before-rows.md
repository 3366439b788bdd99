# A site showed a schema version before its rows

- **Found by** the fix of pub35, and the project's simulator in about 1 of 200 seeds.
- **Symptom.** A site whose horizon had passed a migration showed the new version without that migration's edits until it had
  fetched their clocks. In the simulator a publication had failed for lack of a quorum, and was completed later with its original
  time.
- **Cause.** The site migrated first and held the edits like any late batch.
- **Fix.** It holds them before it migrates, restores their clocks at the old version, and merges them in the migration's
  transaction. It awaits no newer write of those rows, because that write can need the migration. Headquarters, and a site that is
  about to load a snapshot without having fetched the clocks, still migrate first, since they could otherwise wait forever.
  A rebuild after a revocation also fetches the clocks first. The fault remains if no depot has the edits that the site has
  collected; that needs the migration and the snapshot in one commit.
- **Cost.** Such a migration waits for a depot that has the clocks, and `sync` fails meanwhile.
- **Tests.** `MigrationRowsTest.convergesOnSiteThatHasCollectedTheClockOfALaterEdit`; the simulator's `VersionRows`;
  `MigrationRowsTest.showsVersionWithItsRowsDuringRebuild*`, with an expected failure.
