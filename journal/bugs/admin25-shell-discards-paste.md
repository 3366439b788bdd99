# The shell discarded pasted statements

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** Statements after a pasted `.tables` did not run.
- **Cause.** A paste is one input, and its other lines became the command's argument.
- **Fix.** A shell command ends with its line.
- **Cost.** None known.
- **Tests.** `repro/operations/shell_discards_pasted_statements.py`.
