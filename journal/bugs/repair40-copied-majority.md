# A damaged headquarters and its copy outvoted an intact laptop

**Found by** an independent, model-run test of the fixes for the content comparison.

**Symptom.** The laptop took the damaged value, and `sync` exited with 0.

**Cause.** A majority that included headquarters replaced a value. Every site is a copy of headquarters, and no site knows whether it was copied before or after the damage.

**Fix.** A majority decides only timestamps. A differing value that no log refutes stays and is listed. Each disputed row is also checked against the log of headquarters.

**Cost.** A damaged value that no log has needs `compare --keep`.

**Tests.** `repro/limits/headquarters_copy_outvotes_device.py`, `ContentComparisonTest`.
