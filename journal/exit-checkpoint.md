# The checkpoint before `sync` exits

## Problem

The merge leaves 670 MB in the WAL. A running process checkpoints it in the background, and the baseline's time
excludes its checkpoint too. A command has to do something with it before it exits, and that took 2 s of 6.6 s:
fsync the WAL, copy it, fsync the database, delete the WAL, one after another.

## Options

Three alternating runs on an idle 32-core AMD EPYC virtual machine, on its disk.

| Option | From the commit to the exit, s | The next client |
|---|---|---|
| Checkpoint as before | 2.04, 1.88, 1.95 | Pays nothing |
| Exit and leave the WAL | 0.36, 0.07, 0.07 | Its first query takes 0.28 to 0.31 s, and with its close 2.09, 2.47, 2.37 s |
| Also fsync the WAL during the merge | 2.13, 1.58, 1.58 | Pays nothing |
| Also fsync the database during the copy (chosen) | 1.42, 1.15, 1.09 | Pays nothing |

The time until the commit did not change measurably with the fsyncs: 6.56, 4.03, 4.14 s without and 5.42, 4.03, 3.85 s
with both. These runs fsynced the WAL every 100 ms. The command does so every 200 ms, to write fewer of the preallocated
zeros.

- Leaving the WAL only moves the work onto the next query, and adds the recovery.
- A background process that outlives the command was not built. `syncline sync site && cp -r site copy` would race
  with it and could copy a half-checkpointed file without its WAL. On Windows the directory could not be moved for
  those seconds.
- Two transactions, with the first checkpointed during the second, were not tried: two merges of half the edits cost a
  quarter more than one, which is about what they would hide.

## Choice

The command prints its result at the commit, when every client can query the rows, and exits with `data.db` complete
in its one file. The benchmark reports both times. The time to the exit cannot reach 1.4 times a baseline that
excludes the checkpoint: writing 670 MB of scattered pages takes this disk about 1 s, and cannot start before the
commit.

The second fsync needs a descriptor of `data.db`, and closing one releases every POSIX lock that the process holds on
the file. So only the command does this, and it never closes the descriptor.

The checkpoint also used to start only after the merge's connection had unmapped the file, which a profile put at
0.2 s. The two now overlap.
