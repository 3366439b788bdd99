# A snapshot's flipped bit replaced the intact value

**Found by** the simulator, seed 714808.

**Symptom.** After a revocation every device loaded the damaged value.

**Cause.** A rebuild took every differing value for a forgery. Any other load checked only 4 MiB.

**Fix.** A load checks all rows, also across schema versions, and stores each contradicted value before it starts. A join restores the value; a greater one wins only if an unmerged
batch can have written it. A rebuild, and a load that meets a collected timestamp or a transformed column, hold the value: `sync` exits with 1, and `compare --keep site` sends it to every site. A rebuild shows it only if it differs in one bit,
because the revoked depot can have forged it.

**Limit.** If one side has collected the timestamps of edits that the other lacks, a value without a timestamp is not checked: damage and such an edit leave the same row.

**Cost.** A load scans both files. A damaged value that such a load replaces needs `compare --keep depot`.

**Tests.** `repro/limits/snapshot_spreads_flipped_bit.py`, `repro/limits/rebuild_spreads_two_flipped_bits.py`, `repro/limits/rebuild_spreads_transformed_value.py`, `ContentComparisonTest`.
