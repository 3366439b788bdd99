# A deferred INSERT into a view failed

- **Found by** an independent, model-run test of the fixes. No release had it.
- **Symptom.** It failed with "no such function".
- **Cause.** The fix of jdbc41 compiled the view on the site's connection.
- **Fix.** A view has no key, so it is not compiled there.
- **Cost.** None known.
- **Tests.** `repro/clients/deferred_view_insert_lacks_function.py`.
