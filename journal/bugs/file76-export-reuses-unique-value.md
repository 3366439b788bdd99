# An export after a restore can fail until the site has synced (open)

- **Found by** an independent, model-run test of the fix of file75.
- **Symptom.** The script fails, and changes nothing, if an INSERT reuses a UNIQUE value between another site's two updates.
- **Cause.** The export has that site's last value, but not the edit that freed it.
- **Fix.** None. The fix of file75 stays, because it removed a failure of the same kind.
- **Cost.** None.
- **Tests.** The script of file76 in `repro/expected-failures.txt` fails.
