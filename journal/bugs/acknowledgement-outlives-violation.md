# An acknowledgement did not last as long as its violation (list5, list13)

- **Found by** an independent, model-run test of the reports.
- **Symptom.** It hid a later violation of the same row, and a rename reopened it.
- **Cause.** Nothing deleted the acknowledgement of a resolved violation, and the constraint was identified by its description.
- **Fix.** Each check of the site's rows, and a depot's pruning, examines the acknowledged rows and deletes what is resolved. `ConstraintIds` uses the ids of columns and tables; acknowledgements of 0.4.0 are converted. A row that breaks its constraint at two consecutive checks has one violation, even if another row now causes it. That row's author is warned.
- **Cost.** One lookup for each acknowledged violation in each check.
- **Tests.** `conflicts/acknowledgement_hides_later_violation.py`, `conflicts/rename_reopens_acknowledged_violations.py`, `ViolationReviewTest`.
