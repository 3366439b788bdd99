# An interrupted `enroll` lost its keys

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** SIGTERM left 1,000 enrolled names and about 40 credentials files.
- **Cause.** The keys existed only in memory between the commit and the writes.
- **Fix.** `PendingEnrollment` stores them before the commit, and the same command resumes from them. Writing the credentials
  first was rejected: they are valid without the commit, and their ids would be assigned again.
- **Cost.** Two more fsyncs. After an interruption, the keys stay in headquarters' directory until the command is repeated.
- **Tests.** `repro/operations/bulk_enrollment_interrupted.py`.
