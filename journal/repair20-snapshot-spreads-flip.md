# A rebuild takes a snapshot's flipped bit (open)

**Found by** the simulator, seed 714808.

**Symptom.** After a revocation every device loads the damaged value. `sync` warns, and `syncline_differences` keeps the replaced row.

**Cause.** Without a log, an intact value beside a damaged snapshot looks like a forged value beside an intact snapshot.

**Fix.** None. Keeping the device's value would also keep what the revoked depot has forged. A device does not record which depot supplied a value.

**Cost.** None.

**Tests.** `repro/limits/snapshot_spreads_flipped_bit.py` is expected to fail.
