# A script's `sync` raced the link to a new depot

- **Found by** CI, which failed once in `snapshots/depot_joins_after_masking_column.py`.
- **Symptom.** A setup `sync` with headquarters exited with 5, right after a depot had started.
- **Cause.** The product was right. Headquarters is isolated from the moment at which it knows another depot's address until a link has caught up, and `add_depot` waited only until the
  new depot listened. Scripts had to choose a method that repeats such a round, and this one had not.
- **Fix.** `Fleet.run_command` repeats a `sync` that must exit with 0 while it exits with 5, for at most 60 s. `add_depot` waits for the new depot's first report, and scripts that
  slept until the depots had connected wait for all reports.
- **What it cannot hide.** A lasting isolation still fails, and so does the first such round in a fleet with one depot. A call that expects 5, or that returns the exit code to the script, runs once.
  A script that needs a depot to be connected at once must check that code itself; none does.
- **Test.** See the [runs with delayed links](../flaky-tests.md).
