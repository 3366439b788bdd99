# Five of 1,000 new simulator seeds fail (seed4 to seed6 and sync18, open)

- **Found by** the simulator, with seeds from 61000, 62000, 63000 and 64000. None was repeated on separate processes, and no fix has been tried.
- **62076, partitioned (seed4).** A link names a batch by its partition and greatest clock. A laptop and its clone each ended a batch of the shared
  partition at the same clock. A subscribed laptop had applied the clone's, so `AppliedLinks` took the original's sibling as applied, and one part
  committed alone until the other arrived. A fix needs a link that identifies the copy, which changes the batch format. The migration in the trace was a wrong guess.
- **61046 (seed5).** A clone fetched collected row clocks for its original's late INSERT. `ClockRestorer.isApplied` took that INSERT's cell of a
  hidden column as applied, because the clone had later edits under the same site id. The clone's value in the derived column was then
  already superseded when the batch was merged, so `ConflictDetector` did not examine it. The row's other column is listed.
- **61293 (seed6).** The faults flipped the same bit on all three sites; Syncline did not overwrite the last intact copy. A comparison searches the
  log only for rows that differ, so nothing detects the damage. The simulator expects a repair whenever the log is complete.
- **62078, partitioned (sync18).** Headquarters made an edit while it was cut off from the other depot, and two laptops joined from its snapshots.
  It was then restored from an older backup, so no log had the edit. It holds its next two edits as `predecessor`, and both laptops ask for
  `recover`, which the simulator never runs. One of them receives no further edits, probably because it needs a snapshot that lacks its rows.
- **64088, from 0.3.0 (a fault of the simulator, not fixed).** `PreviousNode` keeps row clocks for the default ten days, while this seed's upgraded
  laptop keeps them for ten seconds. The 0.3.0 laptop judged the other's horizon by its own period, and concluded that its write had been received.
  With ten seconds on both, the same edits list the write. Passing the run's settings to `PreviousNode` would change what other upgrade seeds do.
- **Age.** All but 62076 fail alike at bef1609c. There 62076 takes another schedule, but the code of the links is the same.
- **Tests.** `partitions/simulator_seed_shows_partial_transaction.py`, `conflicts/simulator_seed_omits_conflict_of_clone.py`,
  `corruption/simulator_seed_keeps_equal_damage.py` and `restore/simulator_seed_needs_recover.py` are expected failures.
