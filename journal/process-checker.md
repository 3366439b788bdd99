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
