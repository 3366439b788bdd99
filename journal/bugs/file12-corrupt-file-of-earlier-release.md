# Corrupt file of earlier release

Found by an independent, model-run test of the operator's tools. A 0.1.0 laptop with one damaged page lost all unsent edits in the
upgrade.

**Cause.** The salvage read the unconverted file with the current readers.

**Fix.** It converts the [readable copy](file6-damaged-outbox-page.md).

**Tests.** `repro/operations/corrupt_file_of_previous_release.py`.
