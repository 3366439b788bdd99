# A pinned laptop that kept saving never migrated

**Found by** an independent, model-run test of pins. The fix of jdbc81 had caused it.

**Symptom.** Version 2 used a table that another old laptop kept writing, and version 3 one that the pinned laptop kept writing. It stayed on version 1 and never paused its writes.

**Cause.** The site stored only its first wait, which alternated between the two versions. Each change made `WritePauseController` forget the confirmations that it had seen.

**Fix.** A wait for the site's own edits takes precedence, and the controller keeps one baseline for each version.

**Cost.** A waiting pinned site checks every migration up to its pin; not measured.

**Tests.** `tests/system/pins/pinned_writer_never_pauses.py`, and the two `pinnedSitePauses` tests of `WritePauseTest`.
