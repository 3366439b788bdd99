# A clone's late edit was listed as a difference

**Found by** the simulator, seed 121.

**Symptom.** After a snapshot load, an intact device listed an unresolved difference and held the outdated value.

**Cause.** `SnapshotCrossCheck` assumed that the site had merged every write before its own horizon, if it had a later write of that author.
A clone's edit can arrive after both.

**Fix.** Between the snapshot's horizon and the site's, the applied chains decide whether the site has merged a write.

**Cost.** A collected value is not checked against a write that a missing batch can contain.

**Tests.** `CollectedConflictTest`, for a join and a rebuild.
