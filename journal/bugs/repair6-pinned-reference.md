# A pinned reference turned transformed values into edits

**Found by** an independent, model-run test of operations.

**Symptom.** `repair --reference` rewrote every price, over another laptop's offline edit.

**Cause.** A column that the reference lacked counted as its default at time zero.

**Fix.** A reference at an earlier schema version is refused.

**Cost.** Such a site cannot be the reference.

**Test.** `repro/operations/repair_pinned_reference.py`.
