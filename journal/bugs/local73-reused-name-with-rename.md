# A file that reuses one name and renames another removes own objects

**Found by.** An independent, model-run test of the fixes. Release 0.4.0 does not have it, and its cause comes from reading.

**Symptom.** After `RENAME notes TO old_notes`, `ADD notes` and `RENAME status TO state`, sync removes, with a warning, a
full-text trigger that uses `notes` and `status`.

**Cause.** `SiteObjects` restores the old text without the other renames.

**Fix.** None yet.

**Tests.** None yet.
