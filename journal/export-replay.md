# Replaying exports

## The problem

`export` writes edits as SQL, which gives them new timestamps and the replaying site's schema. So a replay overwrote later values, and stored euros in a column
that had been converted to cents. The script must stay plain SQL that any client runs.

## Options

These were reasoned, not measured.

| Question | Option | Outcome |
|---|---|---|
| How does a later write survive? | Guard each UPDATE with the value that it replaced | Rejected. Neither the outbox nor a batch has that value |
| | Merge the edits with their original timestamps | Rejected. A revoked author's batches are refused, and those of an abandoned branch have another schema |
| | Put the timestamps in the script, and let `syncline sql` compare them with the row clocks | Chosen |
| Where? | In a pragma before each statement | Rejected. In 0.4.0 any pragma ends the skipping of triggers |
| | In a comment inside the statement | Chosen. One pragma before the transaction has the ids and the hashes of the schema |
| What does a lost write become? | Nothing | Rejected. The script can have given the column a temporary value |
| | A write of the value that the site had before the script | Chosen |
| How do several scripts combine? | The runbook gives an order | Rejected. No order is right when a laptop has both superseded and unsent edits |
| | `local_replayed_write` keeps each replayed value's original clock | Chosen |

## What a replay can decide

The first version took every stored timestamp for the time of a user's write, and let a DELETE yield to a later UPDATE. Both were wrong: a timestamp can be that of a
replay on another site, and a DELETE is often half of a key change or the root of a cascade. The second version therefore let the script win against every other site, which lost their later values.

Now the rules are the merge's, and every site can tell a replayed write from a user's. These ways to replicate that were reasoned:

| Option | Outcome |
|---|---|
| Seal replayed edits with their original clocks | Rejected. The clocks of one author's chain must increase, and collection, comparison and conflict detection rely on that |
| Put the original clock into the write's replaced time | Rejected. The author of each overwritten value would list a false conflict |
| A new field in batches and row clocks | Rejected. It needs feature level 5, so an upgrading fleet would keep the bug |
| Reserve 256 counter values of each millisecond for replayed edits | Chosen. It changes no sent format. An outbox record marks the edit |

## UNIQUE

A kept later value can collide with a script's value. Omitting that statement split key changes, and failing recovered nothing. The replay's connection now has the private schema
of a merge for UNIQUE (`ReplaySchema`), so it stores the duplicate and needs no temporary values.

## What remains

The mark has no original time, so two scripts that write one value on two sites are not ordered. The second wins and prints the replaced value; running the first on that site too
restores the order. Release 0.4.0 can use a reserved counter, in a statement of over 49,152 rows or just after a replay, and such a write is replaced and printed as well. Its own replays count as users' writes.
Statements that ran only at headquarters are not repeated for the replayed rows; the replay names the migration. A site that has collected a timestamp cannot
tell which write is later, and prints the value that it replaced.
