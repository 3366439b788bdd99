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
replay on another site, and a DELETE is often half of a key change or the root of a cascade. Now the rules are the merge's, and a write is omitted only for one whose
original time is known: the site's own, or one in `local_replayed_write`. Against another site's write the script wins, as in 0.4.0, and the replaced value is printed.

Keeping that write too needs a replicated original time, or a mark on replayed writes. Either changes the sent format, and neither was tried.

## What remains

Another site's later write is replaced (`export_overwrites_newer_value.py`). SQL cannot store a UNIQUE duplicate, so such a statement is omitted and printed.
Statements that ran only at headquarters are not repeated for the replayed rows; the replay names the migration. A site that has collected a timestamp cannot
tell which write is later, and prints the value that it replaced.
