# Fault check of the first changes of 0.6.0

An independent, model-run check of what was on by default at 3d9de37a (A) and 3e43d33f (B), on real processes, with Python's SQLite 3.40 as the client.
The machine's load was 80 to 220 on 32 cores, so no duration was judged. Each scenario ran once, unless it says otherwise.

## Finds

| Find | In 0.5.0 | State | Script |
|---|---|---|---|
| `sync --watch` ignored a SIGTERM that arrived just before it replaced its JVM, in 3 of 3 tries without any injected delay | No | Fixed in B, where all 5 signals around that step ended it | `sync/handover_ignores_sigterm.py` |
| Text keys that differ only in bytes that are not UTF-8 had the same `key` in a feed, so a mirror lost rows | No | Fixed | `feed/invalid_utf8_keys_collide.py` |
| `feed read` exited with 1 and no message when its output was full | No | Fixed | `feed/full_output_prints_no_error.py` |
| A restored only depot does not regain a laptop's edits of a partition that the laptop has left, if the laptop has replaced its `data.db` since. It holds the later edits, and `sync` exits with 0 | Yes | Open as part61; the cause is not analysed | `partitions/restored_depot_misses_left_partition.py` |

Two faults were in `run_upgrade.py`. Its setup waited for a depot to merge late edits, which a depot of 0.5.0 holds until their correction; it now waits for that hold.
And the default barrier slowed its load to about one save per second once a depot ran 0.6.0; it now turns that off. No rule changed.
`run_partitions.py` and `run_ties.py` also run with the barrier, and were not tried.

## Promises and runs

| Promise | Run | Code | Result |
|---|---|---|---|
| [Feed](../docs/feed.md): at each `commit` a mirror has whole transactions, and it equals the tables, whatever crashes | `run_feed.py 1`: 865 transactions, 1,998 commits, 18 faults of all nine kinds | A | Held |
| The same | `run_feed.py 2 --faults restore,bulk,migrate,offline,restore,acknowledge`: 857 transactions, 1,906 commits, 6 restores, one of them of headquarters | B | Held |
| A feed follows migrations, and shows offline edits | Swapped table and column names, rebuilds that change a collation or an affinity, corrected late edits, merged UNIQUE duplicates, keys with NUL, `VACUUM` | A | Held, except for the keys above |
| A feed reloads what a snapshot or a replacement changes | Subscription changes, also under a pin; a moved row; a corrupt `data.db`; a restored headquarters, whose feed failed or waited until it served | A | Held |
| Bad input gets an error, and loses nothing | Malformed cursors, names and tables; a closed pipe; a file size limit during a read; a feed that was dropped and created again | A | Held, except for the message above |
| A feed can be created at any time, and one beyond the size limit blocks no sync | Three feeds created beside a watcher's merges from a depot of 0.5.0, at feature level 5; then 144 MB of keys | B | Held; the large table was reloaded as `size_limit` |
| [Upgrade](../docs/upgrading.md): site by site to level 6, without a loss | `run_upgrade.py 601`, slowed by the barrier: 597 transactions; 215 unsent and 1,017 held edits, 26 uncorrected transactions | A | Held |
| The same | `run_upgrade.py 602 --faults kill,backup,restore,lose_disk`: 1,234 transactions, 5 kills, 4 restores; 312, 856 and 45 pending | A | Held |
| The same | `run_upgrade.py 601` without the barrier: 989 transactions; 201, 973 and 23 pending | B | Held |
| [`restore`](../docs/sites.md#how-datadb-is-replaced) over a depot keeps its log's edits | A backup from before a rename and a transform, with edits of both versions whose author is gone. Restored twice, with and without `serve` in between, and killed at 8 system calls | A | Held in all 10 |
| A watcher that replaces its JVM keeps its process id and options, and loses no save | A relative, non-ASCII directory in the C locale, `--json`, `-Xmx200m`, an offline start, signals; 886 and 164 saves | A, B | Held, except for SIGTERM on A |
| A long reader keeps its snapshot, and blocks neither saves nor sync | Six merges of 120,000 rows of 900 bytes, one with a migration, beside a reader, 2,850 saves and a feed; the watcher was killed, terminated and paused | A | Held; the digests were equal |
| An idle watcher fails over | Its depot was paused after 40 s without edits, once before a push and once before a pull | B | Held |
| The [load's rules](../tests/system/generators/load/README.md#rules), with corrections and the driver | `run_load.py 603 --seconds 100 --depots 2 --devices 3 --corrections --jdbc l1,l2 --embedded l2 --add-faults pin,restore_depot,full_disk,cut,pause,terminate`: 28,772 edits, 36 faults, 590 corrected rows | A | No violation |
| The same | `run_load.py 604 --seconds 100 --depots 2 --devices 3 --corrections --writer page --jdbc l1 --add-faults power,restore_depot,restore_device,second_watch`: 28,913 edits, 25 faults, 845 corrected rows | B | No violation |

The fixes of the feed were checked again at a695afc2: both scripts, the migration scenario and four runs of `run_feed.py` held.
They were `3 --rounds 3` twice, `3 --rounds 3 --faults corrupt,restore` and `4 --rounds 4 --faults acknowledge,kill_consumer,kill`.
**In the first, one consumer got a reload of all tables with the reason `size_limit`, far below that limit.** Its mirror was correct, and its lines were not kept.
The other three runs did not show it, and the cause is unknown. One guess is a read that stores its cursor after a recovery has restarted the feeds.

Only the runs of `run_*.py` and the scripts of the finds can be repeated from the repository.

## The changed tests

A second reader compared the changed tests and checkers with those of 0.5.0, without running them.

| Weaker | State |
|---|---|
| `run_partitions.py`, `run_ties.py` and at first `run_upgrade.py` ran under the default barrier, so their faults met idle depots | They are timed scripts now. The first two upgrades above are weaker evidence, and the one with restores was not repeated |
| `PullVerifier` compared no hash for a range that ends below its head | It compares those at the ends of its last 32 ranges |
| No script covered an idle driver of 0.3.0 or 0.4.0 during an upgrade | `upgrade_beside_previous_driver.py` does |
| The simulator's exemption for skipped edits in regional fleets | [Open](regional-depots.md#what-remains) |

The unchanged scripts were only sampled for triggers that the barrier removes.

## Not checked

- A feed across a power loss or a `repair`, and `syncline_changes`.
- The watcher under systemd or launchd, and its reaction to SIGINT.
- The driver on virtual threads, and read-only clients beside its commits.
- Access control, and everything that is behind a switch.
