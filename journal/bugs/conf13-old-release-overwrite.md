# A write of release 0.1.0 counted as unaware

- **Found by:** the simulator.
- **Symptom:** A write stayed listed as `deleted`, although a site on 0.1.0 had replaced it knowingly.
- **Cause:** Those batches do not say what they replace, and only the earliest successor was examined for that.
- **Fix:** Any later write without a replaced time makes the conflict `undetermined`. It cannot be removed, because the batch has no proof.
- **Cost:** In a mixed fleet some real conflicts are `undetermined`.
- **Test:** `repro/limits/old_release_overwrite_stays_listed.py`.
