# Export of large value

Found by an independent, model-run test of the operator's tools. An `export` script with a value over 500 kB failed with
SQLITE_TOOBIG.

**Cause.** sqlite-jdbc limits a statement to 1,000,000 bytes by default.

**Fix.** The driver's default is SQLite's maximum.

**Tests.** `repro/operations/export_large_value.py`.
