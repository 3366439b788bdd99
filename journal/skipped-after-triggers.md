# Writes whose AFTER triggers are skipped

A TEMP trigger's `RAISE(IGNORE)` leaves a stored row without an end record. The reconciler appends the edit later.

## The time of the edit

It got the time of its row's last record, and could beat a later edit of another site ([cap7](bugs/cap7-reconciled-time.md)).
Ignoring later edits had been rejected, because a nested write could then beat the repair. Now the reconciler finds, for each value, the
statement that wrote it, and stores that wall time. The repair follows that whole statement. A generated test compares each cell's
time with complete capture. Another found that such an INSERT with the explicit key -1 was never captured.

A reader first remembered the last 50,000 statements with an unfinished write, and every ignored INSERT is one. Without the bound, memory
would grow with a week of upserts. Now it remembers nothing until it meets a repair. It then lists the statements that repairs name, at
24 bytes each, and reads the outbox again. Release 0.3.0 stored no time and joined a row's statements in one repair, so the reader derives
a time for each cell from the preceding records. Splitting those records in an upgrade step would have renumbered the outbox.

## The pending count

A skipped REPLACE had the records of an ignored INSERT ([cap12](bugs/cap12-unreconciled-count.md)).

| Option | Outcome |
|---|---|
| Count both | A pending edit after every `INSERT OR IGNORE` |
| Let the view read the table | It fails once a client drops the table |
| Provoke a conflict to learn the clause | Ends the statement under `OR ABORT` |
| **Observe the row order of an UPDATE, which differs under an inherited REPLACE** | Chosen. It is undocumented, holds on SQLite 3.40 and 3.54, and affects only the count |

In the best of five runs on a loaded machine, its first form raised compiling an INSERT from 187 to 221 µs, and an ignored INSERT from 6 to 15 µs.
It is skipped directly after an edit, which is pending already.
