# One list of what needs a person

In four simulated weeks, a job whose customer another site had deleted left the billing view, and its laptop showed nothing.
Twelve of 14 conflicts were lost values of `updated_at`, and the rest was spread over three commands.

| Question | Option | Outcome |
|---|---|---|
| How does an author learn of an orphan? | Check each merged DELETE for children | Not built. It needs an index on every foreign key, slows the merge, and misses snapshots and migrations |
| | Scan all constraints after a sync | Not built. It reads the whole database, and tells 4,000 laptops about one job |
| | Look up only the rows whose clocks name this site, after the round | Chosen. It stores one count, so no entry can outlive its violation |
| What hides a lost `updated_at`? | Not storing the conflict | Rejected. The detector reads its stored writes to revise earlier verdicts |
| | A filter in the list's one definition, by column ids that each migration stores | Chosen. Views, counts and commands agree |

A laptop still cannot tell up to when its edits have reached headquarters. Depots would have to forward headquarters' vector.
