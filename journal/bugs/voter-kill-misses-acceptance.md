# A script's kill of a voter sometimes came too late

**Found by.** CI.

**Symptom.** `failed_migrate_is_published_later.py` ended with a setup error, because `migrate` succeeded.

**Cause.** `strace` counts the calls for an injection per thread. Its logs of two such runs show that different threads had stored
the promise and the acceptance, so the voter died only at its third fsync, after it had answered.

**Fix.** The script repeats its setup with a new fleet if `migrate` succeeds, up to six times. Its assertion is unchanged.

**Tests.** The script itself.
