# The driver: subclass sqlite-jdbc, and begin transactions lazily

## Subclass or wrapper

A dynamic proxy is shorter, but adds a reflective call to every bind, and `ResultSet.getStatement()` would return the
unchecked statement unless result sets were proxied too. Subclassing costs nothing on those paths. It ties the driver to
sqlite-jdbc's class hierarchy, whose version the build fixes anyway. The proxy was not built.

## Transactions

sqlite-jdbc's IMMEDIATE mode begins the next transaction as soon as one commits, so an idle pooled connection holds the
write lock for ever and no merge runs. Its DEFERRED mode fails a read-then-write transaction whenever a merge commits in
between. The driver therefore keeps its own state and runs `BEGIN IMMEDIATE` at the first statement that reads or writes a
table. Beginning at the first write would block less but allows lost updates between local connections, so that is
what `READ_COMMITTED` selects, and not the default.

## Commit points

Recording one at each commit would dirty another page each time. A background thread would seldom get the lock under
back-to-back transactions, which is when the points matter. Recording after a commit changes `changes()`. The driver
records one at the *start* of a write transaction, about every 200 edits.

The first version spent a separate transaction on it when the application ran `BEGIN` itself, and kept sqlite-jdbc's
freshly prepared `last_insert_rowid()` query after every insert. `bench local --scale 0.25 --repeats 5` on a 32-core AMD EPYC
machine that was busy with other work gave these ratios to plain SQLite. The fixes, with SQLite's connection mutex turned
off, were measured together only.

| | Commits | Bulk writes | Reads |
|---|---|---|---|
| A plain connection to the replica, first run | 1.26 | 1.65 | 0.98 |
| The driver, first version | 1.55 | 1.86 | 1.02 |
| A plain connection, two later runs of 7 repeats | 1.02, 1.15 | 1.64, 1.77 | 1.15, 1.00 |
| The driver after the fixes, in the same two runs | 1.18, 1.17 | 1.83, 1.77 | 1.18, 1.03 |

The load average fell from about 45 to 20 and 15 across the three runs. A read through a plain connection runs no
Syncline code, so its range of 0.98 to 1.15 shows the noise.

## Generated keys

`last_insert_rowid()` is stale after an ignored row or an upsert's update, names one row of many, and is not the key of a
table with a text key. When keys are requested, the driver appends `RETURNING` with the primary key's columns.

## Writing with an open result set

`while (rows.next()) update.executeUpdate()` failed at random in auto-commit mode, whenever a merge had committed since the
query began. Running the write on a second connection would hide it from the first one's later queries. Copying the rows to
a `TEMP` table does not help, because SQLite keeps every snapshot of a connection while any of its statements reads. So
after `SQLITE_BUSY` the driver copies the remaining rows to a separate temporary database and runs the write again. Nothing
is copied unless the write would have failed, or is an auto-commit batch, which cannot be repeated.

## Lost writes

SQLite commits an auto-commit write only when no writing statement is active, and an unread `RETURNING` result is one. So are
`EXPLAIN INSERT`, `PRAGMA journal_mode` and `PRAGMA wal_checkpoint`. sqlite-jdbc's BEGIN and COMMIT after each statement then
left a transaction open that the driver's own state did not show, and the retry hid the error. Now every statement but a query
runs to its end, with its rows in the temporary database, and the state is probed before each statement by stepping a prepared
BEGIN. A SAVEPOINT in auto-commit mode followed by `commit()` had the same cause.

The test of pragmas showed that sqlite-jdbc's `enableFullSync` runs `PRAGMA fullsync`, which does not exist, so no connection
had used F_FULLFSYNC on macOS.

## Frameworks that pin versions

Spring Boot 3.5 replaces Netty and sqlite-jdbc with older versions. Supporting those is not possible, because migrations need
SQLite 3.54. A private class loader would allow two SQLite libraries on one file in one process, which breaks POSIX locks. So
the application's jar contains a relocated Netty and sqlite-jdbc under its own name, and refuses an older one that comes first.
The relocated Netty uses the JDK's TLS; BoringSSL was chosen for the command's start time, and stays there.

Spring Boot infers a driver only from a fixed list of URLs. An `ApplicationContextInitializer` adds a last property source
that answers `driver-class-name` for a Syncline URL.

## Restarts of the WAL

A restart outside the checkpoint lock can race with an older client's checkpoint. After `BEGIN IMMEDIATE` the driver sees
whether one is due, and has `WalGuard` make it. That left out `BEGIN DEFERRED`, a SAVEPOINT in auto-commit mode, connections with
TEMP or attached databases, VACUUM, ANALYZE, REINDEX and the pragmas that write.

| Option | Outcome |
|---|---|
| Begin those IMMEDIATE too | A write to a TEMP table would wait for a merge, and VACUUM allows no transaction |
| Run them under the checkpoint lock | The first frame can be written by any later statement, and each would wait for a running checkpoint |
| **Hold a read transaction on a second connection, and make a due restart first** | Chosen. While it lasts, a restart is impossible or cannot become due |

If the due restart cannot be made, only a statement whose program writes `main` waits. The reader also keeps the automatic
checkpoint from completing, so the driver runs one afterwards.

The first version also set that barrier inside IMMEDIATE transactions, by mistake. When a checkpoint completed during one, its
next write waited for its own lock. The process checker found it.

An older client can also commit an invalid WAL checksum, after which recovery drops the driver's commits. Verifying before a
write would need the write lock, so the driver verifies the new frames after each commit, and empties an invalid WAL before it returns.
The CPU time of an auto-commit insert rose from 190 to 255 µs, with the new UNIQUE triggers included (best of three).

## Compiled programs

Hibernate and `JdbcTemplate` prepare a write for each save. The driver keeps the programs of the last 64 closed writes per
connection. `unique-triggers.md` has the figures.
