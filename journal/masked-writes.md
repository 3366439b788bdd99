# Writes on the new schema that a row clock forgets

**Problem.** The guard read the new schema's writes from headquarters' row clocks. A late DELETE that is dated later replaces a new DELETE there. A correction's DELETE must follow a late REPLACE, and so erases every earlier cell.

| Option | Why not |
|---|---|
| Date the correction's DELETE earlier | It would lose to the REPLACE |
| A DELETE that hides only some cells | It changes the merge rule on every site |
| Read the log | It keeps 35 days, and corrections last 90 |
| Copy the row's clock when the late edit is merged | The page writer records batches without seeing rows |
| Let headquarters write the value again as its own edit | That edit would win over later offline writes |

**Chosen.** While a migration is corrected, headquarters stores in `_syncline_masked_write`, for the tables that it uses, each new DELETE, each late INSERT that is dated after the migration, and each new cell that arrives after such an INSERT and precedes it.
A cell that arrived earlier is still in the row clock when the guard runs. Nothing that is sent changes.

**Cost.** Headquarters decodes each merged batch once more, under the write lock. This was not measured.
