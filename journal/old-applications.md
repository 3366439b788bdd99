# Old applications

## The problem

An INSERT has every column of its author's schema. After a nullable `ADD COLUMN`, a pinned laptop therefore held each new
job and every later edit of that author. In four simulated weeks, one lacked 484 of 981 jobs.

## Options

These were reasoned, not measured.

| Question | Option | Outcome |
|---|---|---|
| How does the row arrive? | Merge it without the unknown columns, and keep those for later | Rejected. An edit would be partly applied, and every merge, snapshot and comparison would need a second form of a row |
| | Apply every additive migration on pinned sites | Rejected. An INSERT without a column list then fails, and only the developer knows whether there is one |
| | Let the file declare the oldest application that works | Chosen. The merge does not change |
| What is the pin then? | The application's version, from which each user derives a limit | Rejected. Snapshot loads and salvage set a temporary pin that must be exact |
| | The limit, which a compatible migration raises; the application's version is stored beside it | Chosen. Bases, comparisons and the protocol see an ordinary pin |
| How does an added column survive the old application's `INSERT OR REPLACE`? | A trigger that updates the new row | Rejected. Capture triggers run first, so its UPDATE would reach a full-text index before the INSERT |
| | An UPDATE before the seal, from the replaced row that the outbox already has | Chosen. The old application does not read the column meanwhile. A seal that meets a newer REPLACE starts again |

At first that UPDATE was sent as an edit. It had the time of the sync, so it reverted a price that another site had set
after the REPLACE. Its values now move into the INSERT's record.

The UPDATE also fired the table's triggers, so `updated_at` got the time of the sync, and a guard such as "a closed job is read-only"
rejected the value or stopped the push. It now runs with the merge's trigger filter, which here keeps the capture triggers: the page writer learns of concurrent writes from them.
Hiding local triggers too was rejected, because a full-text index on the added column would keep the default. Their failures are listed as in a merge.
