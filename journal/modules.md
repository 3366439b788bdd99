# Modules and packages

`syncline-storage` had 83,000 lines, and `storage.merge`, `storage.schema` and `sync.control` about 50 files each. The 722 system tests were in 14 directories
named by their origin, each with a module called `support`.

| Question | Options | Choice |
|---|---|---|
| The page writer needs `Database` and 13 other classes of `storage.sqlite` | A module for them; move them with it | They moved to `pages.sqlite`. None knows of replication, which `ArchitectureTest` checks |
| Storage called the planner in three places | An interface; move the method | All three called `createEmptyCopy`, which only runs steps, so it moved to `StepRunner` |
| Nearly every storage test plans a migration, and the planner depends on storage | Put them in the planner's module; test jars; a module of tests | `syncline-storage-tests`. Test jars cannot break that cycle |
| `Merger` uses the seal and the snapshot loader, which used three of its static methods | Allow the cycle; move the methods | They moved to `Batch`, `MergeStores` and `ApplyException`, and `Merger` is above all three packages |
| Snapshot loading is below `Replica`, and the rebuild pipeline above it | | Two packages, `rebuild.load` and `rebuild` |
| `ControlService`, `AuthorityMaintenance` and `ChainPublisher` form a cycle | Invert it; keep them together | They are in `sync.connection`, so the proposer is not in `consensus` with the acceptor. This is unfinished |

The split made many package-private members public. That is its cost.

The system tests were assigned to features by their names and imports, so some have a better directory. The support modules were renamed, not merged,
and still have three versions of `stop_server`, `corrupt_table` and `Proxy`.

## The time of CI

It took 1,718 s, of which the two JUnit tiers in sequence took 1,511 s and the system tests, beside them, 1,298 s. The tiers now run at the same time.
Running the scripts' JVMs without the optimizing compiler cut one script's CPU time from 42 s to 33 s. It was not adopted, because the scripts should run the shipped settings.
Limiting the processor count or turning off huge pages gained under 8%.
