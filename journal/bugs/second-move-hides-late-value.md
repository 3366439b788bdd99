# A late value is unlisted if a later file has moved the column that it loses in

- **Found by** an independent, model-run test of the core.
- **Symptom.** Version 2 moves a column, a laptop writes it there, and version 3 moves it again. A late value of version 1 loses to that write, and no site lists it.
- **Cause.** Headquarters has dropped the column and its clocks, so the correction loses only in the shadow replica of version 3. That run listed only the losses of applications' writes.
- **Fix.** It also puts a lost correction into a notice, which the review of version 2 reads like a conflict.
- **Cost.** Each review scans the notices. Not measured.
- **Tests.** `corrections/second_move_hides_late_value.py`, `YieldedCopyHistoryTest`.
