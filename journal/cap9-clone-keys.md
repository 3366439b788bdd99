# Restored or cloned laptops can assign one key twice

**Found by** the project's own design review.

**Symptom.** Two rows merge into one, and `syncline_conflicts` lists it.

**Cause.** Two offline copies of one file have equal state, and a trigger can read nothing else but the time and `random()`. They
can only choose different keys by chance.

**Fix.** None; these options were calculated, not built. A site owns about 2^39 keys below 2^53. Even a step over all of them,
which would exhaust the table at once, leaves two statements of 4,000 rows overlapping once in 70 million times. Renumbering at
the first sync would change keys that the application has already stored in undeclared references and outside the database. The
random skips are in [assigned keys](assigned-keys.md).

**Cost.** None.

**Tests.** `repro/limits/clones_assign_same_key.py` fails.
