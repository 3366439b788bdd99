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
paused does. The run on 22 machines had passed with this bug present.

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
