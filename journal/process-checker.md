# A history checker for real processes

## Problem

The simulator and the generated histories link against the implementation and replace its disks, sockets
and clocks. Neither shows that the shipped commands keep the promises when real processes are killed.
The checker's author read the manual and the promises, and not the code of `core`, `storage` or `sync`.

## How to know the right answer from outside

A client cannot see timestamps, and the winner of a conflict depends on them.

| Option | Outcome |
|---|---|
| Compare digests at the end | Not built. It passes if every site loses the same edit, and says nothing about reads on the way |
| Take timestamps from `history` | Not built. The product would be its own oracle, and a wrong restamping would pass |
| Write each cell once | Used for half of the inserts. It gives exact accounting, but no conflicts |
| Bound each timestamp by true time and by what its author had read | Chosen for the contended rows. A read may show any write that no visible write must follow |

Two ledger rows around each transaction make every read state which transactions it contains, so each
read is checked by itself, and a commit whose outcome was lost with the recorder is resolved by the next
read. The schema version of a read comes from a column that every migration renames, not from Syncline's
own report. The clock tolerance of 500 ms was fixed before the first run.

## Bugs found

**A restored headquarters split from its fleet without any command** (seed 3 at `d35ed37`, `PROGRESS`).
Headquarters and one depot were restored in the same second, both from backups older than the first voter.
Their chains agreed and a chain without voters needs no vote, so `serve` appointed that depot at a position
that the other depots already had. They refused headquarters from then on, and the last three migrations were
never published. The guard that had just been added to `migrate` did not cover this automatic publication.
Restoring headquarters alone did not reproduce it in 12 attempts; restoring both while the other depots are
paused does. A run on 22 machines (112 sites, 191,446 edits, `43180f4`) had passed with this bug present.

Since `388db8a` such a headquarters waits until three depots, or all, have answered. That reproduction no longer
forks, and seed 3 passes at `79a014f`, as does the new seed 4 at `b20961e`. The split remains possible if
headquarters and all the depots that answer are restored together from such backups.

The checker was wrong twice, both times in its test run on two busy cores:

| Symptom | Cause | Replacement |
|---|---|---|
| The revoked device's last transaction reached every site | The rule assumed that `revoke` had run by the end of the load. The operator's commands had fallen behind | The rule uses order: the device must never get the next migration, and writes its last transaction after every depot has refused it. A depot that never refuses is a stall |
| A device read transaction 55 after committing 56 | The recorder's second thread could begin a read before a commit and log it afterwards. This was deduced from the code; the record was not kept | The two threads exclude each other. The rule is unchanged |

One five-minute run (seed 3) failed `PROGRESS` and no other rule: two `sync --watch` processes exited with
code 129, which is SIGHUP. They were the two that the recorder had stopped at the second in which the shell that
had started the run in the background exited. The sender was not identified. The rule stays, and long runs keep
their shell.

Verifying the record of 112 sites first took 405 s, with a tree lookup per author, column and read. It
now uses an array per author and column, and checks reads in parallel: 64 s with up to eight threads, and 206 s of CPU.

## Large backlogs and a revoked depot

Two small transactions a second reach no long merge, partial pull or rebuild, so `--bulk-rows` and `--revoke-depot`
were added. Every run since is listed here or in the [results](fault-results-0.1.0.md), except a passing
40 s rehearsal for the run on 13 machines.

| Seed | Result | Cause and change |
|---|---|---|
| 11, bulk | `PROGRESS` | Four oversubscribed cores: a merging depot got 3 s of CPU in 100 s. No change |
| 12, bulk | `REVOCATION` | The revoked device synced with the revoked depot, which a restore had left without either revocation. That is a documented limit. Its last round now names headquarters if a depot is revoked |
| The same run's logs | **A product bug**, which no rule saw | See below. A device must now have a round without a problem, and seed 12 then passed |
| 14, bulk | `EDIT_ACCOUNTING`, one value | It reached the device in a rebuild's snapshot, whose depot did not list it. A rebuild now counts like a restore, and the guarantee names the case |
| 21, 13 machines | `EDIT_ACCOUNTING`, 1,626 values | The same on a pinned device, whose rebuild was recorded only after its first audit. All became visible within 20 ms of the rebuild's log line. Recording at the audit also exempted the whole run, so a rebuild is now recorded when it is reported. Without any exemption, the record has no other unlisted value |
| 5 | `PROGRESS` | Headquarters and all three depots were restored or emptied within 2.3 s, so `migrate` waited for two devices that sync with other depots. Edits kept flowing, and on the kept sites the printed remedy worked. The checker now follows it |
| 5 (twice), 6, 15 (bulk), 16 (bulk) | Passed | None met the refusal again. Restoring all three depots by hand during seed 30 did: 37 refusals, 5 rounds with headquarters, no violation |

**A device never rebuilt its replica**, and reported a corrupt `log.db` in each of 21 rounds. Importing a snapshot's
ranges deleted every record that ended within one of them, including a record that began earlier, which left a hole
below the stream's head. Since `484ab78` such a record stays, and a rebuild empties a damaged stream instead of failing.

**Not fixed:** a depot reuses a snapshot for ten times its build time, even after a migration. A rebuild in that
period downloads it, fails with `the snapshot has schemaVersion=3 and this site 4`, and is repeated. On 13 machines
that cost six devices 28 rounds; all of them rebuilt later. Invalidating the snapshot on a schema change would avoid it.

Six one-off scenarios, which are not in the repository, compared every value and type with a last-writer model. They
killed the commands under test at increasing delays, mostly while an application wrote. All passed at `0122c6f`.

| Scenario | Edits |
|---|---|
| Sites and a backup written by `5ce8465`, with unsent edits and held batches | 215,565 |
| A revoked depot with forged edits; pinned and restored devices; a table mirrored by local triggers | 230,535 |
| Conflicting migrations at a restored headquarters; a cloned device | 20,000 |
| Snapshot loads over unsent edits; three syncs at once on one directory | 1,409,840 |
| Backlogs, replay after `unpin`, `join`, a deleted `data.db`, deleted data in snapshots | 1,365,900 |
| A transaction of a million edits; the driver with `sync=true` and assigned keys; a UNIQUE clash | 3,000,000 |

They found that each interrupted rebuild wrote another backup, seven on one device, which `4c168f0` fixed.

## Caveats that covered a fault

Rereading each warning in the manual and in `--help` found three that described a leak or a loss under
default settings:

| Caveat | Fault | Fix |
|---|---|---|
| `data.db` has the permissions of its directory | A new site directory had mode 0755, so every local account could read the fleet's data | It has mode 0700 |
| A backup that names no voter needs a manual procedure | That is the backup taken right after `init`, as the manual advises. Restoring it and running `migrate` could give one version two meanings | `migrate` refuses until another site has connected. The case remains if only sites that lack the lost version connect |
| `replaced-N/` is expendable on a full disk | It can hold the only copy of unsent edits | The runbook syncs it first |

## Review of replaced tests

| Test | Verdict |
|---|---|
| The captured-update check of the generated histories (`2c00ae8`) | As strict. It is the same predicate for a row that a statement writes once, and now covers upserts. It newly accepts only a second edit of a row that changes the first edit's result |
| The WAL check of `SlowReaderTest`, which now retries (`0e148bf`) | As strict. The nodes do not run meanwhile, so a read snapshot that one holds still fails it |
| Three exemptions in the simulator's checkers (`eee2d21`) | Each follows from the design, and each was wider than its reason: all edits of an author with one deferred batch; every isolated round of a depot that was ever restored; all revocations while one had not returned. `eb496fb` narrows all three |
| `InterruptedPushTest`, with seeded keys and a 4 KiB send buffer (`12c3e5c`) | As strict as its first version, with the same buffer and limit. With the 16 KiB buffer in between, five losses of the buffer alone exceed the limit |
| This checker's revocation rule (`bae2257`), reviewed by the simulator's author | As strict. It relies on control records travelling before edits |

## Seed 21 on 13 machines, with the corrected recorder

The first run of this plan had 17,104 transactions and printed `FAILED` with 1,626 unlisted dropped values, all on one
pinned device and all from the snapshot of its rebuild. The plan ran once more after the recorder was corrected, on the same
product code and with the same kinds and numbers of machine faults, though not at the same times. It passed.

## Release 0.2.0

The process checker ran on ten virtual machines in two regions 40 ms apart: six depots, 24 devices and
`--bulk-rows 60000`. Processes, TCP, TLS and files were real. Each run had five to seven power losses that
discarded unsynced writes, partitions of the regions and paused machines. Wrong clocks were offsets inside a process.

| Seed | Code | Writer | Transactions | Reads | Result |
|---|---|---|---|---|---|
| 101, `--revoke-depot` | `e34886c` | `page` | 6,289 | 8,034 | **Failed**: two unlisted conflicts, and 68 `PROGRESS` violations from two outdated expectations. Stopped before the drain timeout |
| 102 | `681229c` | `page` | 8,596 | 10,433 | **Failed**: three unlisted conflicts. Not repeated |
| 101, `--revoke-depot` | `1e25a00` with `b22f499` and `588e075` | `page` | 6,266 | 8,197 | Passed |
| 103, `--revoke-depot` | `1bf3c90` | default | 6,172 | 7,856 | **Void**: the records were moved during the drain, which ended eight devices' recorders. No other violation |
| 103, `--revoke-depot` | `1bf3c90` | default | 6,156 | 7,918 | **Failed**: one of 3,755 conflicts is unlisted. No other violation |

In that last conflict, a concurrent DELETE and an INSERT of an older schema version removed the value. The record of what
an edit has seen was rewritten afterwards; see [conflicts](conflicts.md).

The checker expected a revoked depot to keep serving, and exit code 0 from a pinned device that cannot rebuild.
Both now exit with 1, as the manual says. Since `588e075` the checker accepts each exit only with its message.

| Simulator at | Default writer: failed of all seeds | `page`: failed of all seeds |
|---|---|---|
| `e34886c` | 7 of 1,800 | 21 of 1,800 |
| `681229c`, which adds flipped bits and restores of single files | 13 of 900 | |
| `1e25a00` with `b22f499` | 11 of 1,600 | 5 of 800 |
| The same with `ed6375b` and `97cc160` | 6 of 1,200 | |
| `1bf3c90`: 400 seeds from each of 742000, 743000, 744000 and 745000; 300 from 740000 and 741000 | 6 of 1,600 | 1 of 600 |

No failure was traced to the page writer. Its higher rate in the first row is unexplained: most of those seeds
reported an unlisted conflict and were not examined singly.

| Product bug | Found by | Fix |
|---|---|---|
| A restamped edit named as seen a value that arrived after it, so that value's conflict was not listed | Seed 714015 | `b22f499` |
| A seal of two batches examined only their join, and missed an edit that had lost to a DELETE | Runs 101 and 102 | `b22f499` |
| Inserting and deleting a row again retracted its conflicts | Run 102 | `97cc160` |
| A conflict detected under a slow clock was purged after the correction | Seed 720156 | `97cc160` |
| A clock that jumped ahead during a round purged conflicts, dropped values and replicated own batches | Seed 725374 | `946a2b2` |
| After a common clock step, headquarters and a depot without `data.db` waited for each other | Seed 713782 | `ed6375b` |
| A restored `control.db` lacked a migration that `data.db` had | Seed 713715 | `ec2c433` |
| A comparison listed a difference after a device had deleted an own batch | Seed 714732 | `8ee1c00` |
| A comparison repaired a deleted row over a derived cell that a later source write had overridden | Seeds 722300, 732000 and 742149 | `RowContents` omits that value, which no edit can reveal |

[Simulator bugs](simulator-bugs.md) has the later state of the simulator's seeds.

## Tests against release 0.1.0

A regression test proves nothing until it has failed. The tests of this release's fixes were compiled against `3e3f69f` and
run there, without their calls of newer classes. That found four weaknesses:

| Weakness | Change |
|---|---|
| The test of a moved installation passed, because `sql` never loads the native zstd library | It also runs `backup` |
| The test of a paused virtual machine passed, because the old simulated clock has no uptime | None. It fails once the old code treats the clock as it does on Linux |
| Assigned keys, a host's second address, a long reader, health metrics and Windows arguments had tests of new classes only, or none | New tests use the command line and plain SQL; `distribution/test-wine.sh` |
| `/fleet.json` still sent row keys, inside problem and warning texts | Fixed; `FailureReportTest` |

## Transforms, restored devices, mixed releases and collection

| Addition | Design |
|---|---|
| Transforms and a rebuild | Each transform adds a prefix, and the reader removes exactly the prefix of its version. A missed or repeated transform is then a value that nobody wrote, and the verifier is unchanged |
| Restored devices | The device inserts a marker row at once, which forks its edits. It resumes numbered transactions only after it has regained the earlier ones, if necessary from `replaced-N` |
| Mixed releases | Sites run the previous launcher until a fixed fraction of the load. They get wrong clocks, flipped bits, single old files and emptied disks only afterwards |
| Collection | `status` gives each site's collected time. A run fails unless a later read lacks an older transaction and a still later one has it |
| Flipped bits | The recorder confirms that the value changed. Before, a second flip could undo the first, and the short run reached a flip only as a depot's third fault |

`SharedRowModel` does not use `ReferenceModel`, which needs each edit's timestamp. The record has only a partial order from
true time and causality, and timestamps taken from the product would hide a wrong restamping.

Every run is listed. Seeds 301 to 403 and 601 to 603 ran on 22 two-core virtual machines in two regions 40 ms apart, three fleets at a time.
Together they had 48 power losses that discarded unsynced writes, 22 partitions and 22 pauses. The others ran on one busy machine.
M is `--previous-release`, C is `--history-seconds`, R is `--revoke-depot`, B is `--bulk-rows`, 1 is an only depot, and P forces the page writer.

| Seed | Code | Options | Transactions | Result |
|---|---|---|---|---|
| 201, 202 | `fec1fbd` | none; M | 1,735; 1,709 | **Failed**, by the checker. Its first rotation restored all servers at once, so `migrate` waited for every site until the timeout. It also joined with 0.1.0 at an upgraded depot |
| 203, 204 | `fec1fbd` | M; 1 | 2,092; 1,164 | Passed |
| 205, 206 | `762e9ca` | P B R; 1 | 2,150; 1,930 | Passed |
| 207 | `762e9ca` | M B R | 3,079 | **Failed**: finding 1 |
| 208 | after `abf6d838` | C | 2,649 | **Failed**: findings 2, 3 and 4 |
| 209 | the same | M C R | 2,990 | Passed |
| 210 | the same | P C B | 2,874 | **Failed**: one process exited with 129 (SIGHUP), probably because the starting shell ended |
| 211 | after `9bd4c7cc` | C | 2,897 | **Failed**: finding 4, twice |
| 212 | the same | 1 M C | 3,016 | Passed |
| 213 | `92a8568f` | C | 2,661 | **Failed**: findings 3 and 6 |
| 301 | `e98ff7f8` | P M C B | 6,757 | **Failed**: findings 5 and 6 |
| 302 | `e98ff7f8` | M C B R | 6,837 | **Failed**: finding 6 |
| 303 | `e98ff7f8` | 1 C B | 2,833 | Passed |
| 401 | `51b774d7` | P M C B | 7,583 | **Failed**: findings 5 and 6 |
| 402, 403 | `51b774d7` | M C B R; 1 C B | 7,864; 3,301 | Passed |
| 501 | `3af55dc7` | P M C B | 4,228 | **Failed**: findings 6 and 7 |
| 502 | `3af55dc7` | M C B R | 3,641 | **Failed**: finding 7 |
| 501, 502 again | `e91601cb` | the same | 5,232; 4,323 | **Failed**: finding 6. The missing transactions also broke `BULK_CONTENTS` and a pinned audit in those reads |
| 601 | `e91601cb` | P M C B | 8,033 | Passed |
| 602 | `e91601cb` | M C B R | 7,743 | **Failed**: finding 8 |
| 603 | `e91601cb` | 1 C B | 3,181 | Passed |

No run lost an edit, and all sites that reached their final audit had equal contents. `distribution/test-upgrade.sh` passed at
`92a8568f`, `3af55dc7` and `e91601cb`.

| | Finding | State |
|---|---|---|
| 1 | P7: after a SQL `BEGIN IMMEDIATE`, the JDBC driver waited for a WAL restart while it held the write lock | Fixed in `625ad35d` |
| 2 | P6: fetching a row's collected clocks showed one derived value of a transaction that had not arrived | Fixed |
| 3 | A late edit showed over a newer collected write until a still newer one arrived. The manual called that intended | Fixed twice, last in `51b774d7` |
| 4 | P9: conflicts on transformed columns were not listed | Fixed in `9bd4c7cc`, `9be51c9c` and `20071746` |
| 5 | P7: a restored or emptied depot held up to 220,000 edits as `history` for minutes, without a log line. In run 401 a device's `compare` also made no progress | Fixed in `3af55dc7`: each advance of the horizon had restarted the fetch |
| 6 | P6: a restored device regains its transactions 1 to n and commits n + 1. Other sites can show n + 1 before n, because its predecessor is on the other fork. The final rows are right | **Not fixed**, and not exempted |
| 7 | P2, P7: a depot with a flipped bit serves a snapshot before it compares. Depots that join from it keep the wrong value, and outvote devices that have the right one. The checker flips the same bit on every depot, which makes such a majority likelier | Fixed in `e91601cb`. The majority still wins if headquarters does not answer |
| 8 | P9: a pinned device was unpinned and rebuilt from a snapshot after a depot's revocation. Six of the run's 1,731 required conflicts, all on that device's last writes of transformed columns, are not listed | `2cc06e8` fixes a case with this symptom: a write of a hidden column was not examined if the snapshot had collected the winner's clock. The run on real machines was not repeated |

The record does not cover assigned keys, constraints, clones, forged messages, full disks or replicas of 2 GB. For P9 it
covers the conflict list and dropped values only, and it allows either answer for about three quarters of the contended writes.
