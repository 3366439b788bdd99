# `sql` committed a script whose output failed

- **Found by** an independent, model-run test of the clients.
- **Symptom.** It exited with 1 after the commit, so a retry inserted twice.
- **Cause.** Write errors were checked only every 1,000 rows and at exit.
- **Fix.** They are also checked after each result, which precedes the COMMIT.
- **Cost.** One flush per result.
- **Tests.** `repro/clients/sql_output_failure_commits.py`.
