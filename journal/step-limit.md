# A step limit for users' SQL

**Problem.** Two valid moves merged into a cycle, and a local trigger with a recursive query then ran for ever under the write lock
of every depot, also after a restart. `tests/system/local_objects/merge_cycle_under_recursive_trigger.py` is the case.

| Option | Result |
|---|---|
| A timeout | Not built: a slow or paused laptop would fail valid work |
| One instruction limit for the transaction | Not built: it must either stop a large valid merge or allow one firing the time of all |
| Hold the batch | Not built: the batch that closes the cycle differs between sites, so they would stay different, with its author's later edits held |
| A limit for each firing; skip and list that firing | Chosen |

SQLite does not say which trigger is running. The merge connection already parses a private copy of the schema, so that copy's
local triggers call one function at their start and one at their end. That restarts the count, attributes an error to a trigger
and a key, and can skip one firing. The limit grows with the file, because a valid trigger can scan a table.

An interrupt rolls back the whole transaction, so the operation is repeated without that firing. Repeating inside
`MergeConnection` would have covered every caller, but a seal's work is not repeatable. Callers therefore opt in with `TriggerRetry`.

**Instructions alone are not enough.** A query that appends to a path copies a longer string in each step, so its time is quadratic.
The length limit of recursive SQL now falls as its count rises. The cost is that a valid recursive query fails, visibly, if it
handles a value above 128 KiB after 380,000 instructions.

**Measured** in `StepLimitTest`, once, on a loaded machine and including the fleet's setup: 1.5 s for the counting query, and 9.4 s for
a path with `UNION`. A file of 2 GB allows about 1.1 billion instructions for each endless firing, and a transaction tries at most four
for each trigger; that was not timed.

**Slow functions (local48).** A call is one instruction, and `instr` on values within the length limit takes milliseconds. SQLite reports no
cost of a call, and wrapping its functions would slow every trigger. So the thread's CPU time is limited too. Unlike a timeout, a pause or a busy machine does not use it up.
The progress handler now runs every 1,000 instructions instead of 10,000. A single call still cannot be interrupted.
