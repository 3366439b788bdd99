# Syncing only with the previous release

**Problem.** Release 0.5.0 synced with 0.3.0 and 0.4.0. That took about twenty checks of feature levels 4 and 5, two snapshot downgrades, and eight known issues that
occurred only below level 5. One absent laptop kept a whole fleet at level 4, where `migrate` published corrected files without the wait for corrections.
A laptop's own edit then reverted until its correction arrived, and nothing warned.

| Option | Result |
|---|---|
| Refuse corrected files below level 5 | Rejected. One absent laptop would block migrations, and the other checks and issues would stay |
| Refuse to open a site whose stored level is below 5 | Rejected. Files of every release must open, and a backup can have any level |
| Read a stored level below 5 as 5, and refuse peers below 0.5.0 | Chosen. Release 0.5.0 receives every format of level 5 at every level, and the next chain entry raises its sites |

**Deleted.** The levels 3 and 4 with their checks, the snapshot downgrades, the detection of drivers before 0.3.0,
and the scripts that ran those releases in one fleet with this one. The known issues hold8, hold9, hold11, seed2, sync65, list30, list32 and upg74 went with them.

**Kept, because stored data needs it.** Every forward upgrade step, the header versions 1 to 3, the level-5 prefix, the rules for UPDATEs that name no INSERT or DELETE,
legacy row identities, corrections without confirmations, and the checkpoint hash of protocol version 3, which stored site records can have.

**Tests of that data.** Several JUnit tests used to lower the level to produce old batches and recipes. `ReplicaFixture.encodeAtLevel3` now encodes such batches,
and `MigrationWorkflow` takes the identity version as a parameter, so the generators still cover both. `upgrade/migration_awaits_correction_after_level_4.py`
publishes from a fleet with the stored level 4, through a depot on 0.5.0.

**Remains.** A headquarters that still runs 0.5.0 at level 4 publishes without the wait. Batches that were sealed below level 5 can cause the old ten-minute holds until they are merged.
