# One queue of row changes for local triggers

**Problem.** Merges, snapshot loads, joins, key changes and salvage each fired local triggers in their own order, and the fix for one
order broke another (`bugs/local10`, `22`, `25`, `35`, `43`). A failing trigger held its batch. `LocalTriggerInvariantTest` failed on
all seven seeds before the change, each time at a key change.

## Firing

| Option | Result |
|---|---|
| Write all rows, then fire the triggers on a view | Not built for merges: a BEFORE trigger, or one that reads a parent, would see the final state, and a total over a join would count twice |
| Sort the changes by timestamp | Not built: operations alternate, so most statements would write one row, and FTS5 writes a segment for each. Snapshots lack old timestamps, and overwritten edits have none |
| Stage net changes in temporary tables, and sort them by the declared constraints | Chosen. It is a valid sequential history, so a trigger that is right for every order is right here |

A wrong guess was that a batch has no statement order. A test that expected equal batches from two orders failed: each surviving write
has its own counter. The order now uses that where it chooses between two harms, a parent's DELETE before or after its replacement.
[The order of local triggers](local-trigger-order.md) continues this.

**Cost.** A pull of 200,000 edits (half inserts, 40% updates) into 200,000 rows with an FTS5 index took 5.2, 5.5 and 5.8 s of CPU time,
against 4.6, 4.6 and 5.2 s for 0.3.0, run alternately on a loaded machine. Wall times were 4.7, 6.0 and 4.5 s against 5.2, 4.1 and 4.2 s.
The staging is not profiled. It leaves two ways to a faster merge: only the tables that triggers observe need the SQL writer, and
a trigger that reads only OLD and NEW can be fired on a `DetachedTable` while pages are written.

## Swaps

| Option | Result |
|---|---|
| Declare the local index plain during the merge | The earlier design. It cannot serve a primary key, or a trigger that selects by the value |
| Pass through an invented value | Not built: the trigger would fire twice, with a value that no site wrote |
| Keep the duplicate in a temporary table until its value is free | Chosen. Its cost: meanwhile, another row's trigger does not see that local row |

## Key changes

A DELETE of every old row and an INSERT of every new one is right for mirrors and totals, but erases drafts (`bugs/local34`, `local41`).
The triggers' text is the same for both. So a site runs both passes in a savepoint and checks that its rows come back. If they do not,
it keeps them and reports the triggers. A file that adds a constant to such a total, instead of converting it, gives what a joining site gets.

The triggers run on a TEMP table without constraints, so an old row need not fit the new table.

## Foreign-key actions of local statements

Actions are imitated by triggers that need recursion, which the application's triggers must not get. Several conditions decided when that was safe.
A stack of running triggers, kept by SQL functions, replaces them; 450 generated cases equal plain SQLite.

## Not replaced

`TransformTriggers` and `ResidualMergeOrder` decide at publication which triggers exist during a file's writes, which the queue does not
answer. `TriggerReplay` fires for a rebuild that keeps its keys, under the same monitor.
