# A depot with a full disk reported no problem (list6)

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** It refused every push, while `status` and `fleet` named nothing.
- **Cause.** The depot knew the problem, but both commands and its neighbors read it from files that it could no longer write.
- **Fix.** `status` and `fleet` read the free space. A depot sends a status that it cannot store directly to its neighbors.
- **Cost.** One system call for each status.
- **Tests.** `depots/full_depot_reports_no_problem.py`. It accepted any one of three reports after fixed delays; it now waits for all three, and for their end.
