# The simulator runs production nodes on real SQLite files

## Problem

An earlier Python model of the merge and the protocol did not cover retention, snapshots, wrong depot clocks, crashes or
authorization, and it shared no code with the product. Those parts needed a test that is repeatable and
runs the code that ships.

## Decisions

**Real files, not an in-memory store.** Capture, restamping and the quarantine live in SQL, so a fake store
would test another product. The price is the cost of a seed: about 0.85 core-seconds. `perf` on one thread shows no hot spot:
SQLite 34%, compiled Java 32%, the kernel 20%, libc 10%. Ed25519 is almost half of the Java share.
Fleets are joined once per size and copied, and the files are on tmpfs. Shorter seeds would be cheaper,
but most bugs in `simulator-bugs.md` need three or four faults in a row, so the large run uses more machines instead.

**Power loss cuts the WAL.** Merges are not fsynced, so killing a process proves nothing about them. Three
ways to lose those writes were considered; only the last was built:

| Option | Objection |
|---|---|
| A SQLite VFS that drops unsynced writes | sqlite-jdbc cannot register one without native code |
| Roll back to the last call that the documentation says is durable | It assumes what it should test |
| `Database` reports each commit and its `synchronous` level; the simulator reads the frame count from the WAL index and cuts the WAL after the last fsynced commit | Needs one hook, `CommitObserver` |

The cut can fall inside a transaction, and SQLite's own recovery reads the result. The planted bug
`P1-log-without-fsync` shows that the model has effect. The same hook gives crash points between the
transactions of one task, and a read of the replica after every commit.

**A crash is a copy, not an exception.** Throwing from the hook would run the product's error handling,
which a real crash does not. The simulator copies the directory, disconnects the process, lets it stop in
order to release its connections, and puts the copy back.

**Markers instead of a second clock implementation.** The reference model needs each edit's final
timestamp, and batches fold superseded edits away. Recomputing the timestamps would have duplicated the
restamping rules. Each edit instead inserts a marker row that is never overwritten, and the marker's
timestamp feeds the model. The P4 and P5 checkers then bound those timestamps by true time and causality,
so a wrong timestamp cannot make a wrong row look right.

**No duplicated frames.** TLS cannot deliver one. Duplicates enter as they do in production: through lost
receipts, failover, restores and clones.

**A random subset of faults per seed.** Enabling all 25 in 80 steps would give each about one turn, and
never a restore that follows a backup and a truncation.

## Mistakes in the simulator itself

Each first looked like a product bug.

| Symptom | Cause | Change |
|---|---|---|
| Two devices got one site id | The process that stops after a crash finished an enrolment, and its result reached the caller | Results computed after a crash are discarded |
| A joining depot never started | The drain allowed 72 s, and a join waited 120 s for a depot that had lost power | The drain allows five minutes; the wait was reported |
| A power loss failed on a missing directory | The site had not begun its join | Skipped |
| A planted bug that skipped the schema version check was not caught in 900 seeds | It was no bug: the batch failed on its unknown column, was held, and applied after the migration. An earlier run had counted a real bug as its catch | The patch also drops the unknown column, and planted bugs are judged only on seeds that the unpatched code passes |
| A depot with two slots never served a third device | Two watching devices held the slots | Runs with few slots do not watch; the depot now counts only rounds |

## The run of 100,000 seeds

`./syncline simulate --seeds 100000` at commit `43180f4`, split over 25 machines with 8 AMD EPYC cores each.
A seed takes about 0.85 core-seconds.

**99,998 seeds passed.** Seeds 24655 and 53331 violated P5: an edit kept 8 to 10 seconds of a clock error
that was corrected during a short sleep. That is fixed, and both seeds pass with the fix. The full range has
not been run again since, nor with three exemptions of the P3 and P8 checkers that were narrowed later. No seed lost an edit, diverged or stalled.
Seeds 300001 to 301800 pass at `b20961e`, which has all of those changes. Another 3,000 seeds passed on the product code of commit `9785fc6`, with the fix.

| Count | |
|---|---|
| Edits | 5,570,922 in 2,786,193 transactions |
| Edits under an observed clock error | 59,035 |
| Edits of revoked or impersonating sites | 304,047 |
| Distinct replica states checked | 10,794,196 |
| Complete rounds checked | 2,261,872, of which 183,959 loaded a snapshot |
| Commits undone by a power loss | 330,081 |
| Faults and operator actions | 1,777,893 |

| Of those | |
|---|---|
| Partitions, two-way and one-way | 93,027 and 93,019 |
| Resets, delays, duplicate pushes, defective peers | 97,105; 96,742; 72,308; 95,809 |
| Kills, power losses, crashes armed between commits | 97,034; 96,357; 95,671 |
| Pauses, long absences | 96,151; 53,892 |
| Restores of devices, depots, headquarters | 26,215; 10,150; 18,650 |
| Emptied and destroyed depots | 32,890; 33,144 |
| Clones of devices and of headquarters | 86,920; 11,325 |
| Clock steps on devices and depots | 94,520; 39,445 |
| Attempted migrations, pins | 230,841; 95,835 |
| Enrolments, revocations, impersonations | 53,547; 26,122; 31,174 |
