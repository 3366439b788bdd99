# An edit older than the depots' history waits for headquarters

- **Found by** a review of the guarantees.
- **Symptom.** With headquarters down, an edit over 400 days old stays held as `history`, and `sync` fails.
- **Cause.** No reachable site has the timestamp of the value that it would replace.
- **Given up.** That value can have been written just before the edit or just after it. After collection every reachable site has
  the same row and no clock in both histories, and the edit must win in one and lose in the other. The edit is listed, and `sync`
  says to reach headquarters.
- **Tests.** `repro/limits/old_edit_needs_headquarters.py`, an expected failure.
