# Corrupt file with drift

Found by an independent, model-run test of the operator's tools. A site with drift never replaced its corrupt file.

**Cause.** Only `repair` read the damaged page, and only sync marked the file.

**Fix.** Every command on a site confirms and marks the corruption that it meets, and a running node notices the marker.

**Tests.** `repro/operations/corrupt_file_with_drift.py`.
