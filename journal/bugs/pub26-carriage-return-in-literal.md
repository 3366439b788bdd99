# A CRLF inside a string literal became LF

- **Found by** an independent, model-run test of migrations.
- **Symptom.** An INSERT stored other text, and a WHERE missed its row.
- **Cause.** Line endings were normalized before parsing.
- **Fix.** An unpublished file with a carriage return in a literal is refused with its line.
- **Cost.** A file with a multi-line literal must be saved with LF.
- **Tests.** `MigrationWorkflowTest`, `repro/sizes/crlf_literal_changed.py`.
