# Splitting the packages

**Problem.** `storage.schema` had over 80 classes, the CLI and the core had package cycles, and the library exported
four internal packages for the sake of five types.

| Option | Result |
|---|---|
| Move the API types into `io.syncline.jdbc` | Rejected: applications import `core.SynclineException` and `sync.device.SyncResult` |
| **Move everything else out of the exported packages** | Chosen. Ten public types remain, and `ArchitectureTest` lists them |
| Separate Maven modules for SQLite, the planner and the log | Not built. The driver extends sqlite-jdbc's classes, so its internals cannot be in one module below it. A package rule checks the boundary |
| One merge model for all fault tests | Rejected for the process checker, which knows only a partial order of edits. Timestamps taken from the product would end its independence |

The split made 196 members public, in packages that are not exported. `NodeServices` and the harnesses' separate workloads remain.

**Wrong guess.** Renaming a protobuf field seemed free, because the wire has no names. The simulator shares the generated
security classes with release 0.1.0, so `enrolment_record` keeps its spelling.

**Speed.** Alternately on four cores, `bench reconnect` gave 0.635, 0.702 and 0.593 times the baseline at `51b774d`, and 0.601,
0.745 and 0.653 at `00ecd3a`. The syncs took 1.54, 1.80 and 1.44 s against 1.86, 1.84 and 1.64 s, with more waiting for the
host in the later commit's runs. That does not show that it is no slower.
