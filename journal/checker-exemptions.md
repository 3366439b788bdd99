# Exemptions of the checkers

An exemption that outlives its bug hides the next one. A model-run review of 0.5.0 compared each with the [known issues](../docs/known-issues.md).
To measure the conflict checks, a temporary build ran them with and without each exemption: on CI's 51 simulator seeds, on 12 seeds with each of 0.3.0 and 0.4.0,
and on generated histories. Rows without a result were only read. "No bug" means a documented behavior or a limit of the model.

| Check | Exemption | Outcome | Stands for |
|---|---|---|---|
| `DroppedValueRule` | Headquarters need not list a value older than its snapshot | Kept. It hid a [new bug](bugs/list34-snapshot-omits-late-dropped-value.md) | list34, since fixed. A value that was replaced before the drop still needs it |
| | Nor need other sites, except the author | Kept | No bug: no entry is promised there |
| `DroppedValueChecker` | Uses the product's rule for lateness | Kept. `DroppedValueRule` and the load have their own | No bug |
| Simulator, P9 | Edits before an upgrade | **Removed.** Only 0.1.0 listed no conflicts | |
| | `undetermined` for a replaced write | Kept. Used ten times, all but once in a run with a snapshot load | list31, and the [documented cases](../docs/conflicts.md) |
| | Left partitions | Kept. No seed used it | list21 |
| | Rows with a lost or twice restamped edit | Kept. No seed needed it | No bug: the model lacks their times |
| Simulator, P3 | Rounds that report a pull problem | Kept. No seed used it | No bug: such a round reports that it is incomplete |
| Simulator, P6 | With [regional depots](regional-depots.md), edits that no disk had when the run skipped their batch | Added with those depots | No bug: the documented effect of `skip` |
| Generated histories | Rows edited before restamping | Kept until a run of all of CI's seeds passes without it. All 4,413 writes that only this exempted were right | No bug |
| | Equal timestamps | Kept. 8 of 221 writes that are in no copied row fail without it | seed3, list22 |
| | Rows in a copied outbox | Kept. 439 of 3,012 writes without a tie fail without it. In a sample of 18, the model expected an entry on each copy for a write that several copies have | No bug in the sample; the rest is unknown |
| Process check | Either answer for a write that was replaced both knowingly and concurrently, or perhaps never sent | Kept | No bug |
| | Either answer for a restored author | Kept | open16 |
| Faults | A restored only depot makes no edits; a disk is lost only after its edits have spread | Kept | sync18 |
| | At most two depots share a wrong time | Kept | open5, open6 |
| | No publication after headquarters and a voter lose their disks | Kept | open3 |
| | A damaged last copy is written again | Kept | rec53 |
| | No disk or clock faults on the previous release | Kept | Bugs of that release, which cannot change |
| Load | No dropped values on restored laptops | **Removed.** One run then checked 95 own values instead of 1, and passed | |
| | Nor on restored depots and clones | Kept | list34; clones were not tried |
| | An edit under a wrong clock can be 10 s early or keep a slow time | Kept | No bug: the tolerance of restamping |
| | Under `--days`, right edits can move back | Kept | open4, time6 |
| | Under `--corrections`, own rows and final rows only | Kept | late20 for reads. Work on the new schema is a gap, which `run_partitions.py` covers in part |
| | The labels `:sync12`, `:cap9` and `:clock31` | The first is **removed**, since its bug is fixed. The others now have their present ids, and still fail the run | open2, open4 |
| `OrderDependentTriggerTest` | An author whose trigger missed a row | Kept. Two such histories send equal batches | No bug: [documented](../docs/local-objects.md#write-triggers-that-work-in-any-order) |
| `CorrectionHistoryTest` | Copies the rule for kept rows | Kept. It needs a second model | Unknown |
| `DifferentialTest` | No two statements in one millisecond | Kept | cap28 |
| | An INSERT that matches two rows may fail | Kept. The script of cap24 is no longer an expected failure | No bug: a [documented refusal](../docs/constraints.md#rows-that-match-two-constraints) |
| `RestampingTest` | No refusing depot of 0.3.0 | Covered by `old_depot_wrong_refusal_moves_edits.py` | |
| `AwaitedWriteTest`, `CollectedConflictTest` | Two cases fetch row clocks from a depot | Kept | No bug: [collection](collection.md) |
| `UnsealedEdits` | A repair can precede a later UPDATE of other columns | Read. It must still follow every edit of its own cells, so no merge result depends on it | No bug |
| `SnapshotLoadFuzzTest` | Allows the SQL fallback after three saves to a table with local triggers | Kept | jdbc22 |
| `equally_damaged_depots_agree.py` | Waits 150 s for the repair | Kept | open9 |
| `dead_depot_stops_log_truncation.py` | Waits 120 s, and confirms the clock | Kept. It polls, and no uptime accounts for its step | No bug |
| `.ci/run` | Skipped scripts pass; no full disk | Gone: it has `--forbid-skips` and a `full-disk` phase | |
| `MigrationHistoryTest` | One case needs a property | Kept. It checks an application's own files | No bug |
| `simulator_seeds_fail.py` | Its seeds shift | Kept. It passes, but may no longer reach its bugs | A gap |
| Planted bugs | `P1-log-without-fsync` violates P3 and not P1 | Not run again. Two other patches no longer applied; they were updated, but not yet seen to be caught. CI runs none | A gap |

## Waits for corrections

The load reported every wait for a correction as `HELD_AFTER_ROUND`. Ignoring every reported wait would hide one that never ends, so a wait is
a violation again once the depot shows a transaction that headquarters made after the correction. The [load's rules](../tests/system/generators/load/README.md#rules)
have the conditions, and `load_checker_classifies_holds.py` tests them. A first version rejected the reason `predecessor`, which the later transactions of a held author have.

## Changed tests

A model-run review, which wrote none of these changes, read every existing test that changed after `d337c35f`. The tests that this table omits only gained
cases or assertions, followed a new signature, or replaced a sleep with a wait for the same condition.

| Test | Change | Outcome |
|---|---|---|
| `save_fails_while_photos_are_merged.py` | Lost its limit of 3 s for a save | **Restored**, for the smaller of the wait and the CPU time of `sync` during it. A lock that is held idly for under 60 s passes |
| `late_replay_stalls_live_sync.py` | A live edit may await 1,000,000 replayed edits, instead of 5 s | **Weaker, and not restored.** A stall without progress passes for 300 s. By the figures in [its bug](bugs/bound5-late-replay-stalls-live-sync.md), that many edits take about 7 s, so the old limit can fail on an idle machine |
| `collection_time_grows_with_conflicts.py` | Deleted | Kept. `BoundedWorkTest` counts the instructions of a step, which was the cause. No script measures a watcher's total lock time |
| `delegated_sync_hides_blocking_lock.py` | Its timeout is 25 s again | Kept |
| `migration_key_collision.py`, `recovered_headquarters_holds_late_edit.py` | Repeat `sync` until the laptop has migrated | Kept. A laptop awaits its correction, and the final rows are checked as before or more fully |
| `OldApplicationTest`, `DataStatementTest` | A DELETE is now refused, and an INSERT now succeeds | Kept. Each asserts the new result exactly |
| `UncorrectedEditHistoryTest` | Lost the expected failure of late22 | Kept. `WritePauseTest` and `writing_site_never_migrates.py` cover it |
| `hibernate_joined_bulk_update_fails.py` | Became an `open:` script | Kept. It still fails on the default strategy, and now checks the workaround |
| `check_history.py` | Accepts a [wait for a correction](#waits-for-corrections) | Kept |
| `Fleet.run_command` | Repeats a `sync` that exits with 5 | **Narrowed** to fleets with several depots. [What it cannot hide](bugs/sync-races-depot-link.md) |

The review itself changed `write_pause_blocks_saves_during_rewrite.py` to the same measure of a save's wait, and made any write pause fail it. Its other [changes](flaky-tests.md) add waits before unchanged assertions.
No second reviewer has read those.
