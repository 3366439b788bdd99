# Tests that fail only sometimes

A model-run search before 0.5.0 read the scripts for sleeps and timed assertions, and ran them on a 32-core machine with a load of 50 to 100.

| Race | Change |
|---|---|
| A `sync` [before the depots have connected](bugs/sync-races-depot-link.md) | It is repeated |
| A sleep of 2 to 5 s for a link, a merge, a listener or a released lock | A wait for that condition, before the same assertion |
| A save with a busy timeout beside a large merge or rewrite | The same limit applies to the smaller of the wait and the CPU time that `sync` used during it |
| A [busy site started no write pause](bugs/busy-site-never-pauses.md) | Fixed in the product |
| A script stopped or backed up headquarters before a new depot had its first link or its vote | `add_depot` waits for the depot's report, and `wait_for_voter` for the vote |
| `four_absent_voters_block_migration.py` must fail, and assumed which depots vote | It reads the voters |

## Delayed links

Load alone failed no script. A temporary build therefore delayed each connection between depots by 8 s. Four of about 45 scripts failed on it:

| Script | Cause |
|---|---|
| `rebuild_removes_collected_edit_unlisted.py`, `late_invoice_is_invalid_until_corrected.py` | Headquarters stopped before the other two depots knew each other, so they stayed isolated |
| `rebuild_removes_dropped_value_unlisted.py` | The second depot was no voter yet |
| `restored_headquarters_serves_revoked_site.py` | The backup named no other depot, so the restored headquarters rightly served at once |

**Wrong guess.** That a depot which has a later migration also knows the depots that started earlier. A depot announces its address only over its first link.
Waits in single scripts came first, and missed two of the four.

## Runs

With the wait in `add_depot`, about 110 of the 131 scripts that add a depot ran once, at a load of 40 to 220. Those that restart a depot mostly ran with links delayed by 5 s.
None had an unexpected result, nor had about 30 new or timed scripts. One run each cannot show a rare race. The JUnit tests were only read.

| Suspect | Runs at a load of 50 to 90 | Result |
|---|---|---|
| `write_pause_blocks_saves_during_rewrite.py` | 3 | Held. In the one that was inspected, the longest wait was 0.23 s of 5 |
| `delegated_sync_hides_blocking_lock.py` | 2 | Held in 13 and 16 s, setup included. Its limit of 25 s is still in wall time |
| `large_cascade_exceeds_cpu_limit.py` | 2 | Held. The product's limit counts only CPU time |
| `replay_locks_laptop_while_depot_hangs.py` | 1 | Held. Its busy timeout of 8 s is in wall time, because the bug held the lock idly |

By reading, `kill_voter_at_acceptance` could fail on a thread that exited during its scan of `/proc`; it now scans again.
`failed_migrate_is_published_after_restore.py` passes without a check when its kill misses the acceptance. That is a gap, and cannot fail a run.
