# Restore over the first format

Found by an independent, model-run test of the operator's tools. `restore` over an intact directory of 0.1.0 did not keep its
unsent edits.

**Cause.** The check of stored batches queried a table that this format lacks, and the salvage took the error for damage. With
damaged metadata, the copy also got the snapshot's format version, and was not upgraded.

**Fix.** Both recognize format version 1 by its tables.

**Tests.** `repro/operations/restore_over_previous_release_drops_edits.py`.
