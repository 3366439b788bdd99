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

## The barrier

Those fixes added one wait per failure. The common cause is that `sync` returns when a depot has logged an edit, and that the merge, the correction and the
links follow later. So 492 scripts synced twice, 110 slept, and `add_depot` ignored its own timeout. Merges that a depot postpones would have broken up to 228
scripts that read a depot, and turned the edit of about 40 scripts that migrate after a push into a late one. Those are static counts.

| Question | Option | Result |
|---|---|---|
| Where the harness reads a depot's progress | `status --json` | Not built. Links exist only in the server's memory, and opening a site can upgrade it or detect corruption, which many scripts test |
| | The admin server | Not built. Every server would load the metrics and scan for violations |
| | **A loopback port that an environment variable opens** | Chosen. An earlier release ignores the variable, and a refused connection tells the harness so |
| Whether the query starts the work | Yes | Not built. It would be quicker, but would hide a depot that never merges or corrects by itself |
| | **No** | Chosen. Once the log is merged it runs one step of the merge loop, as each heartbeat does, so that due replays are included |
| When the harness waits | Only before a step | Not built. Scripts also read through Java clients, `sqlite3` and copies of directories, and the delays would have made those race |
| | **Before and after** | Chosen. Without delays a small merge had normally ended before `sync` exited, so the scripts keep the state that they had |

A depot is idle if it has no unadopted control record, unmerged batch, due correction, unsent edit or first connection attempt, and if its neighbors have the same heads and
control records. The query checks each kind before those that it can cause. Depots are read one after another, so two consecutive readings must be equal.
A restored headquarters can keep a correction due for ever, so that no longer counts after two runs on the same input.

`InjectedDelays` postpones each merge, correction run and handshake between depots by 0.2 to 0.9 s, seeded by the script's and the site's names.
The seed fixes the delays, but not the schedule of the threads. A missing wait before a direct read fails every time; one before a command that takes longer to start than the delay can still pass.

The danger of a default barrier is a script that passes because its trigger, a race, is gone. The 79 scripts with threads, background processes or
explicit locks were listed, and those whose race involves a depot were read. Three opted out, `delay_migration_commit` suspends the barrier, and it never waits while the script has a transaction on a depot.
The scripts of `timed-scripts.txt` run as before, without barrier or delays, so postponed merges can still break those.

**Wrong guess.** That dozens of scripts would need an opt-out. Of 387 scripts with several depots, proxies, watchers or threads, one failed, at a load of 60 to 110:
the correction of `transform_chain_overflows_stack.py` exceeded the barrier's first timeout of 40 s. All 25 expected failures among them still failed.

Of 744 scripts in a later run at a load of 110 to 200, one failed: the sync of `snapshot_skips_missed_notice.py` read the log instead of a snapshot. **Its cause is unknown.**
It held in 21 further runs, nine of them on two contended cores. The suspects are the harness's repetition of a `sync` whose depot was isolated, which discards the first result,
and a snapshot that failed and fell back to the log. The script now reports both syncs, and every failed script prints the ends of its servers' logs.

`headquarters_lists_correction_as_conflict.py` shows a bug that lasts until headquarters' next review, so it held under the barrier, which its mark `race` allowed. It opts out too.
