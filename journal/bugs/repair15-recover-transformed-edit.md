# `recover` undid the transform of a late edit

**Found by** an independent, model-run test of operations.

**Symptom.** Every site had price 11 with cents 1000.

**Cause.** A differing derived cell at time zero was dated as a lost edit.

**Fix.** It is not dated if a write of a hidden input explains the difference.

**Cost.** A lost and collected write of that same cell loses to the late edit.

**Test.** `repro/operations/recover_reverts_transformed_edit.py`.
