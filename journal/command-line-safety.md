# Defaults of the command line

## A script is one transaction

The first `sql` ran each statement of standard input as it arrived, as `sqlite3` does. Then
`INSERT ...; SELEKT` fails and leaves the insert behind, and the insert replicates to the whole fleet.

| Option | Why not |
|---|---|
| Autocommit, streaming | Invalid SQL changes data; one fsync per statement |
| One transaction, streaming | It holds the write lock while it waits for input, and prints results of writes that a kill would undo |
| Read all input, then one transaction (chosen) | `sql` cannot be driven as a coprocess; applications use a driver for that |

## The admin server needs a token unless it is bound to loopback

Trusting the client's address fails behind a reverse proxy and under DNS rebinding, where remote
readers arrive from 127.0.0.1. So the exemption needs a loopback binding, a loopback `Host` and no
forwarding header. HTTPS with the site's certificate was not built: browsers do not trust the fleet's
authority, and site certificates name no host.

The page gets all sites in one response (1.2 MB and 0.16 s for 4,000 devices) and keeps 50 rows in the
document, so searching needs no server state.

## Bugs that using the commands exposed

| Bug | Fix |
|---|---|
| `backup hq ana/data.db` replaced the database | An archive replaces only an empty file or one of its own kind |
| A second `serve` on one directory replaced the first one's advertised address with its own port | A file lock |
| `sql ... > /dev/full` exited with 0 | Write errors on standard output fail the command |
| A full disk printed a stack trace from the log handler | One warning line |
| `restore` right after a kill found `data.db` in use: the process had lost its command but not yet its locks | Stopping a node waits for the process to disappear |
| SQL that began with `--` was parsed as an option | Only a single line that starts with `-` is an option |

Fifty respellings of an enrolment file (delimiters, encodings, title rows, quoting) gave 33 equal
results and 17 refusals that name the cause, such as an invalid site name. None was misread.
