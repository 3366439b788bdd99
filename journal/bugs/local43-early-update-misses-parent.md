# A child's UPDATE trigger misses its new parent

- **Found by** an independent, model-run test of the fixes to local objects.
- **Symptom.** The trigger stores NULL for the parent's name if the merge also deletes a mirrored parent.
- **Cause.** A batch lacks the author's statement order. The fix of [local35](local35-deferred-delete.md) writes the child's update
  and the parent's delete before the parent's insert.
- **Attempt.** `OrderedRowWriter` deferred the delete if its triggers read only the key of OLD. The script passed. But a mirror
  with a UNIQUE name that `INSERT OR IGNORE` fills then lost a parent that replaced one of the same name.
- **Fix.** None: the attempt loses a local row in a case that works without it.
- **Tests.** `repro/regressions/early_update_misses_new_parent.py` fails.
