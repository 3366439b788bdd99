# An adapted export failed on exchanged UNIQUE values

**Found by** an independent, model-run test of the fixes of `export`, before their release.

**Symptom.** A script whose comments `clock` the operator had removed failed on UNIQUE.

**Cause.** [The replay that stores duplicates](replay-fails-on-unique-value.md) skipped the temporary values, but enforced UNIQUE for statements without that comment.

**Fix.** After skipped temporary values, a write without an OR clause also runs without enforcement.

**Cost.** Such a statement can store a duplicate, of which the replay warns.

**Tests.** `adapted_script_fails_on_swap.py`.
