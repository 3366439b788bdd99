# The admin page reported an orphan as a damaged file

**Found by.** An independent, model-run test of ordinary weeks of work.

**Symptom.** A laptop whose edit had left an orphan was under `damaged_files`, on the page and in the metric.

**Cause.** A site reports only its first warning, and the check took every warning for one about the file.

**Fix.** The report says whether the site has a warning about its rows or credentials. Other warnings are under the check
`site_warnings`. Those of 0.4.0 stay under `damaged_files`.

**Tests.** `tests/system/corruption/violation_reported_as_damaged_file.py`.
