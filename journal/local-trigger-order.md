# The order of local triggers: joins, cycles and key changes

The [queue](local-trigger-queue.md) left three wrong results, which the [review](review-0.4.0.md) rejected as limits.

## A join (local30)

A join classified each trigger by its text. One that it did not recognize saw all other rows of its table, so a test for a group's first row never held.

| Option | Result |
|---|---|
| Recognize joins and views too | Not built: the fifth such rule after `bugs/local24`, `30`, `36` and `47`. A wrong class shows a state that no history has |
| Always start empty, in key order | Not built: a lookup misses a parent with a greater key (`bugs/local20`) |
| Always start empty, in timestamp order | Insufficient alone: adopted and collected rows have no timestamps, and a row can be moved to a newer parent |
| That, and a trigger's lookups of a key act as foreign keys | Chosen, for merges too |

`TriggerQuery` still reads the triggers' text, but only to choose among orders in which the table agrees with the events.
The cost: a join used to find every row. Now one row of a reference cycle misses its parent, which is listed. A lookup by a computed value or of a group's
header row depends on the timestamps, and can miss a row that has none. Both were already so in a merge.

## Cycles (local43)

An author who replaces a team under an enforced foreign key first detaches its jobs. Those edits are overwritten, and the net changes form a cycle:
the DELETE frees the name for the INSERT, which the job's UPDATE needs, which the DELETE needs. The DELETE always stopped waiting, so the job's trigger missed its old team.

| Option | Result |
|---|---|
| Send and replay overwritten edits | Not built: a trigger would fire several times for one net change, every merge would pay, and a snapshot has no such edits |
| Pass through NULL | Not built: it invents an edit |
| Remove the one edge of the cycle that no trigger depends on | Chosen |

The wrong guess had been that no order suits the example. One does: the UPDATE first, since its trigger reads only the old team.
If triggers depend on all three edges, `OrderDependentTriggerTest` runs the six orders in plain SQLite, and none gives the author's rows. That firing is listed.

## Key changes (local34)

A site migrates before it merges the edits that preceded the migration. After a key change, they arrive within headquarters' rows, and a trigger that could not be replayed never saw them.

| Option | Result |
|---|---|
| Evaluate the file's key expression on the site's rows | Not built: assigned keys, joins and split rows have none, and the local table can still have the old keys |
| Refuse the file | Not built: headquarters does not know a site's own triggers or data |
| Every site merges the earlier edits first | Not built: no site could then catch up from a snapshot across a key change |
| Only a site that would skip a trigger does | Chosen. The migration already records each site's last edit at headquarters |

The site learns that by running the migration and rolling it back, so it runs it twice. If the log no longer has the edits, the user must drop the trigger;
before, that site migrated with a stale table and a warning.

## A late edit and its correction (local49)

A key change removes a site's late rows, and a correction brings them back under their new keys. A trigger that had not seen the removal counted such a row twice.
That also happened, without a warning, to a lone INSERT or DELETE trigger when the file copied the key.

| Option | Result |
|---|---|
| Skip the trigger for the migration's corrections | Not built: a correction also has other sites' late edits, which the trigger would miss |
| Recognize the site's own rows in the correction | Not built: the site cannot compute their new keys, and comparing values is an inference |
| Migrate only together with a correction of exactly the edits that the site has | Not built. It is exact, but each correction must name its inputs, empty ones must be sent, and a site that keeps editing never migrates |
| The site refuses the migration, and names the triggers | Chosen. It needs a replaced table, a late edit of the trigger's event, and a trigger that inserts or updates a table which a replay does not recreate |

## Rows without an order (local30)

The [second review](review-remaining-limits.md) rejected the silent miss of a computed lookup among adopted rows.

| Option | Result |
|---|---|
| Show such triggers the whole table | Not built: no row is then the first of its group, and one trigger can need both |
| Recognize more forms of comparison | Not built: the sixth rule about text |
| Run the trigger's own FROM and WHERE clauses on the complete table, and insert a row after its only match | Chosen. `ORDER BY` and `LIMIT` are left out: with them, "the latest other row" would make every row wait for the last |
| Also run the reverse order, and list a trigger whose tables differ | Chosen for all else: nested triggers, several matches, counts. It reads no text |

The reverse run lies between two forward runs, so that a random value or the time is not taken for an effect of the order.
The cost is four runs instead of one, only for triggers that query their own table, and never in a merge of batches.
