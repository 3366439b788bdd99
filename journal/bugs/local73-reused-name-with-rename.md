# A file that reused one name and renamed another removed own objects (local73)

**Found by** an independent, model-run test of the fixes. Release 0.4.0 does not have it.

**Symptom.** After `RENAME notes TO old_notes`, `ADD notes` and `RENAME status TO state`, sync removed, with a warning, a
full-text trigger that used `notes` and `status`. So it did after a drop and a new ADD of `notes`, and `migrate` refused such a rebuild if the trigger was published.

**Cause.** An object that must keep a name is absent while the renames run, and came back with all of its old text.

**Fix.** `ReusedNames.applyOtherRenames` lets SQLite rename the other tables and columns to placeholders in a savepoint, and puts
the new names into that text. `SiteObjects` and `StepPlanner` restore the result.

**Cost.** One undone ALTER TABLE for each such object and renamed name. Not measured.

**Tests.** `ReusedNameTest.triggerThatKeepsReusedNameFollowsOtherRenames`; its five cases failed before the fix.
