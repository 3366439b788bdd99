# Fault test results of release 0.1.0

## Simulator

`./syncline simulate --first-seed 200001 --seeds 9000` at commit `37049c3`, in six parts on eight to eleven busy
AMD EPYC cores, took 45 minutes. **No seed failed.** The [journal](simulator.md#the-run-of-100000-seeds)
has a run of 100,000 seeds on earlier code.

| Count | |
|---|---|
| Edits | 502,221 in 250,694 transactions |
| Edits under an observed clock error | 4,893 |
| Edits of revoked or impersonating sites; of stolen depots | 24,572; 13,776 |
| Replica states checked | 979,603 |
| Complete rounds checked | 201,634, of which 21,367 loaded a snapshot |
| Commits undone by a power loss | 25,753 |

| Faults | |
|---|---|
| Partitions, two-way and one-way | 7,997; 8,064 |
| Resets, delays, duplicate pushes, defective peers | 8,198; 8,316; 6,279; 8,285 |
| Kills, power losses, crashes armed between commits | 8,296; 8,369; 8,262 |
| Pauses, long absences | 8,296; 4,783 |
| Restores of devices, depots, headquarters | 2,184; 715; 1,441 |
| Emptied, destroyed and stolen depots | 2,654; 2,522; 2,631 |
| Clones of devices and of headquarters | 7,538; 802 |
| Clock steps on devices and depots | 8,258; 3,106 |
| Attempted migrations, pins | 19,851; 8,428 |
| Enrolments, revocations, impersonations | 4,673; 2,053; 2,801 |

| Promise | Bug | Caught by seed |
|---|---|---|
| P1 | A depot acknowledges a push without an fsync | 380 |
| P1 | A device does not push again what a depot has lost | 114 |
| P2 | The value that arrives last wins | 1 |
| P3 | A batch is applied before its schema version, without its unknown columns | 126 |
| P3 | The quarantine is never replayed | 9 |
| P4 | An edit is not stamped after what its site has received | 10 |
| P5 | Edits keep the timestamps of a fast clock | 3 |
| P6 | A batch is applied before its predecessor | 9 |
| P7 | A depot never dials a neighbour a second time | 38 |
| P8 | A depot does not check a batch's author | 2 |
| P8 | A revoked site may connect | 2 |

The seeds are those at commit `37049c3`.

## Real processes

All three runs have the product code of commit `37049c3`. The one-machine runs had ten cores of a shared machine.

| | 13 machines | One machine | One machine, bulk |
|---|---|---|---|
| Seed; depots, devices | 21; 8 and 50 | 5; 4 and 10 | 16; 5 and 8 |
| `--seconds`, `--fault-interval` | 200 and 35 | 300 and 6 | 120 and 10 |
| `--bulk-rows 60000 --revoke-depot` | Yes | No | Yes |
| Transactions | 17,262 | 5,519 | 1,627 |
| Edits, bulk edits | 74,303 and 2,040,000 | 23,887 and 0 | 7,024 and 1,320,000 |
| Reads checked | 23,871 | 7,272 | 2,695 |
| Kills, pauses | 99 and 63 | 157 and 119 | 43 and 28 |
| Depots emptied, restored | 4 and 6 | 23 and 33 | 6 and 10 |
| Fast-clock episodes, refused rounds | 13 and 86 | 22 and 22 | 3 and 3 |
| Rebuilds recorded | 23 | 0 | 3 |
| `HEADQUARTERS_ROUND` | 0 | 0 | 0 |
| Last commit to last audit | 130 s | 3.1 s | 56 s |
| **Violations** | **0** | **0** | **0** |

With bulk rows, the last audits are those of pinned devices, which first page through their quarantine.

The 13 machines were eight with two cores and a depot, and five with eight cores and ten devices, in two regions 40 ms
apart. They also had nine power losses that discarded unsynced writes (four of depots, headquarters among them, and five
of devices), a 30 s partition of the regions, a 22 s one-way partition, a paused machine, and the system clock of one
depot and of ten devices set ahead by one and two hours.

An earlier run of seed 21 failed on dropped values that a device got in the snapshot of its rebuild, before the recorder
noted rebuilds. An earlier run of seed 5 failed `PROGRESS` on a refused publication, before the checker had `HEADQUARTERS_ROUND`. The
[journal](process-checker.md) has every failed run.
