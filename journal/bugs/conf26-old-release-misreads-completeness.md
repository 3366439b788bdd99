# Release 0.2.0 misreads an edit's completeness time

- **Found by:** an independent, model-run test of the fixes to the conflict list.
- **Symptom:** While a depot is down for days, a 0.2.0 laptop that pulls from a 0.2.0 depot lists a knowingly replaced write as `overwritten`.
- **Cause:** It reads the code for horizon and completeness as one very old horizon.
- **Given up:** That release derives both times from one number. The true horizon makes it omit writes that the author lacked, as in conf4. An older one makes it list received writes between the two horizons. A bound with site id 0 would only change the kind to `undetermined`. The extra entry is visible, and an upgraded laptop adds none.
- **Test:** `repro/history/old_release_misreads_completeness.py` fails.
