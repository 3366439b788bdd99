# A depot's correct edit moves back when all depots' clocks step back (open)

- **Found by** the project's simulator, with seed 401130.
- **Symptom.** Two depots stepped back by the same offset, and the third was revoked. An edit that headquarters had not sealed moved back by that offset,
  to before edits that it had seen. Such an edit loses to an earlier concurrent one.
- **Cause.** The remaining depots agree on the new time, so the step counts as the correction of a fast clock.
- **No fix attempted.** The depots observe the same clocks and uptimes if they were all fast and are corrected together. Keeping the edit's time
  would let a fast edit win then. Only a device can tell the cases apart, and waiting for one would stop the depots' own edits until it syncs.
- **Tests.** `repro/history/all_depots_step_back.py` is expected to fail.
