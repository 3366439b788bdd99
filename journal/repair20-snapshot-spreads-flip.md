# A snapshot's flipped bit replaced the intact value (partly fixed)

**Found by** the simulator, seed 714808.

**Symptom.** After a revocation every device loaded the damaged value.

**Cause.** A rebuild took every differing value for a forgery. Any other load checked only 4 MiB.

**Fix.** Every load at the site's schema version checks all rows. A rebuild keeps a value that differs in one bit, until a log or the operator decides.

**Open.** A rebuild still replaces a value that differs in more, with a warning: a device does not record which depot supplied a value, so keeping it would keep forged ones. Any other load takes a greater value of an edited cell for the winner of a tie. A snapshot of another schema version is not checked.

**Cost.** A load scans both files. A value forged in one bit stays on its device, listed, if no log has the write.

**Tests.** `repro/limits/snapshot_spreads_flipped_bit.py`, `ContentComparisonTest`. `repro/limits/rebuild_spreads_two_flipped_bits.py` is expected to fail.
