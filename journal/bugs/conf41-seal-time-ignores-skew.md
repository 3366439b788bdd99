# A clock skew made a knowingly replaced write a conflict

- **Found by:** the generated history of seed 2041.
- **Symptom:** A write was listed as `overwritten`, although the winner had received it and collected its clock.
- **Cause:** The write's seal time was compared with the winner's timestamp, whose clock was 0.5 s slow.
- **Fix:** Within the permitted skew, the entry is `undetermined`.
- **Cost:** None measured.
- **Test:** `CollectedConflictTest`.
