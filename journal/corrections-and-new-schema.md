# Corrections and the new schema

## The problem

A [correction](corrections.md) was computed from the shadow replica alone, and had one timestamp: after the migration's rows and before
every edit on the new schema. That is right for two writes of one cell, and wrong in four ways:

| Bug | History |
|---|---|
| mig39 | A correction deleted a row that a migrated site had edited or referenced, gave a child to a deleted parent, or repeated a lookup value |
| mig40 | A laptop that stays offline dates its edits after the publication. Its INSERT then beat the correction's DELETE |
| mig41 | The file failed on two offline rows with one UNIQUE value, which a replica must keep |
| mig43 | A corrected total lost to a migrated site's write, or a pinned site's row needed a row of the new schema, and the author was not told |

## The rule

A correction wins over every late edit, and yields to every write on the new schema. Whatever yields is listed for the authors of the
late edits behind it.

## Options

These were reasoned, not measured.

| Question | Option | Outcome |
|---|---|---|
| How does a correction beat a later-dated edit? | Clamp older versions' timestamps in the merge | Rejected. Sites merge such edits before they know the migration, and a row clock has no version |
| | Date it at the present, or keep its chain's clocks increasing | Rejected. Its DELETE would erase the offline writes in between, so nothing could undo it |
| | Date each write directly after the edit that it must beat | Chosen. The next correction forks the chain, as a restored site does |
| How does it yield? | Exclude the responsible late edit from the shadow | Rejected. It would also remove an archive's copy of a kept row, but every row's result would wait for a search of many runs |
| | Change the affected rows of the file's result | Chosen. The cost is a few lookups for each corrected row, and the same code undoes a sent correction |
| Who is told? | Every author of that run | Rejected. In a storm these are thousands |
| | Match keys and values | Rejected as the answer: it misses a customer's total over the lines of its jobs. It orders the search |
| | Undo late writes in a copy, run the file, and bisect | Chosen. It needs no analysis of the SQL. It replaced the matching of copied values |
| A pinned site's row needs a row of the new schema | Add that row to the shadow | Rejected. The file would also extract, sum or delete it |
| | List the late row | Chosen. The value is that of plain SQLite for the documented order |

## What went wrong

The generated histories gained an archive, a cascading child with a UNIQUE column, new keys, reseeded rows, lookup values that migrated
sites add, and customers that a site on version 1 receives. They and the example tests found these:

| Guess | What happened | Now |
|---|---|---|
| Dating the seed after a late UPDATE suffices | That UPDATE had already beaten an earlier write on the new schema | The columns of a reseeded table get new ids |
| A violation that the migration's own row has is not the correction's | One correction deleted the row, the new schema deleted its parent, and another correction restored it | A row that a correction inserts is omitted |
| A listed write has an author | It was an earlier version's correction | That version's review searches on |
| A value that appears in the correction has moved there | A restored row had the same `[]` as a deleted one, which was then not listed | A row's own values do not count |
| Every lost cell is someone's work | The INSERT of a lookup row that both sides added listed all its users | It is ignored unless a value differs |
| A restored headquarters recognizes a moved value by the correction that it sends | It had regained that correction first, and listed the value | It also reads the sent corrections |

## Cost

Real processes on a busy 32-core machine, two alternating runs each. The file made a lookup table and a total over 200,000 jobs
and 200,000 items, with a shadow replica of 32 MiB.

| Case | Before | After |
|---|---|---|
| A correction of 20,000 late edits | 3.6 and 3.8 s | 4.6 and 4.0 s |
| Listing the 20 of them whose totals a migrated site had overwritten | Not listed | 56 and 58 s, with no other edit listed |

That time includes the delay between reviews. No correction ran during that search. Reviews read every sent correction again,
and were not measured with millions of corrected rows.

## What that design missed

| Bug | History |
|---|---|
| mig39 | The guard compared column ids, so it skipped constraints on generated columns and on columns that a later migration derives. It also cannot see an undeclared reference |
| mig46 | At its run limit, the search listed all remaining candidates |
| mig44 | A simulated four weeks with Alembic listed 6 late values of `updated_at` |

These options were reasoned, not measured, and the times above were not measured again.

| Question | Option | Outcome |
|---|---|---|
| Generated and transformed columns | Withhold every correction of their inputs | Rejected. Any later backfill would end the corrections |
| | Compute the row under the current schema | Chosen. It reuses the merge's derivations, and SQLite evaluates generated columns in a table of one row |
| An undeclared reference | Never delete a row | Rejected. An archived job or a cleared address would stay in everyday use |
| | List every delete | Rejected. It reports edits that are in effect |
| | Keep a row whose key equals any new value | Rejected. It guesses for small integers, and misses JSON |
| | Delete the row after archiving it | Chosen, as a limit. A key and a quantity give the same edit, and plain SQLite leaves the same dangling value |
| A long search | Decode all causes from 2 log n runs, one pair for each bit of a change's index | Rejected. A threshold over three changes decodes to an unrelated fourth |
| | Store the bisection's state | Rejected. Each late edit changes the shadow under it |
| | Record the causes found, and skip them in the next step | Chosen. It needs no new table, and repeats about log n runs a step |
| `updated_at` | Omit every column that a trigger sets to the time | Rejected. It hides a lost `completed_at` |
| | Omit it if the trigger only detects a change, and the edit has that change | Chosen. The four weeks then listed nothing, in one run |

The run limit was not the only source of false entries:

| Guess | Counterexample | Now |
|---|---|---|
| A change on which an experiment fails is a cause | A line without its late job fails a NOT NULL | The changes are reordered until a prefix succeeds. Only contiguous runs and pairs are tried, so interleaved rotations of three UNIQUE values can stay in one group |
| A change that alters a prefix's result is a cause | A line alters one customer's total until its job moves to another | It must give the final value, or that value must need it |
| All of an edit on which the file fails is missed | Its other columns show | Only the columns that the file uses are listed |

The obvious history for mig44, a file that fires the trigger, listed nothing even before the fix. A file that moves the row without that column did.

## Groups that the search cannot split

mig46 was a wrong claim, and no better search could end it: even in one rotation of three values, two can be in effect.

| Option | Outcome |
|---|---|
| Try every subset | Chosen for up to 8 writes, or 254 runs, and only in a group that changes a lost value. It shortens the list |
| Give only larger groups another reason | Rejected. A minimal group does not show that each member is lost |
| List every member of a group as `possibly_missed` | Chosen. `is_insert` stores it with an offset of 4, so the table and the notice keep their columns. An earlier version that traces such a correction to its authors keeps the reason |
