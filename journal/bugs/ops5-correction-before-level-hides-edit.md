# A laptop that pulls its correction through an old depot migrates without it

- **Found by** an independent, model-run test of upgrades.
- **Symptom.** After `raise-level --past`, an upgraded laptop pulled a correction through a depot on 0.3.0. Pinned to the corrected version, it migrated and showed the old value instead of its late edit.
- **Cause.** That depot sends no record of the feature level. Below level 4 the laptop did not open a held envelope, and below level 5 it did not record the envelope's clock. It did store the confirmation, which ended its wait.
- **Fix.** Invariant: what a site records of an envelope does not depend on when it learns the level. An envelope whose header says that it needs level 5 is opened and recorded at any level.
- **Cost.** None.
- **Test.** `upgrade/correction_before_level_hides_edit.py`.
