# Two scripts did not wait for headquarters

**Found by.** CI, and then a run of 834 scripts on a build whose depots delay each merge by 1.2 s and each correction by 4 s, on
overloaded cores.

**Symptom.** `generated_json_loses_subtype.py` failed once in CI with a NULL summary. With the delays it failed in the same way,
and `restored_in_place_omits_conflict.py` timed out. The other 832 held; the slow and the listed scripts were not run.

**Cause.** A `sync` ends when the depot has logged the edits, not when it has merged or corrected them. The first script read a
corrected value after two rounds, and the second updated a row at headquarters right after its push.

**Fix.** Both wait for that condition. Their assertions are unchanged.

**Tests.** Both hold on the build with the delays.
