# A test for every open bug

**Problem.** Of the 31 bugs that 0.4.0 listed, 25 had no test. About 25 further scripts asserted a harmful outcome as a limit, and so passed.

| Option for those scripts | Outcome |
|---|---|
| Assert the promise instead, and list the script as an expected failure | It would stop at that assertion, and no longer check that the loss is listed or the remedy works |
| Add a second script for each | Some take minutes, and CI has none to spare |
| `check_open_promise`, which records the broken promise and continues | Chosen. The run fails if the promise holds, and also if any other check fails |

Simulator seeds are marked as races, because any change of frames or timing gives a seed another history.

Prisma's engine is a download from outside the package registries, so its script checks the 32-bit range that Prisma 6.19 was seen to require.

**Without a test.** The README marks the bugs that were seen once in a simulation, or only in a storm or with a 500 MB table.

**Still weak.** A listed script whose setup fails does not fail the run.
