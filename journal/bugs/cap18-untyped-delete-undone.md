# A DELETE whose untyped key 0.2.0 sent as a number was undone

**Found by** an independent, model-run test of the fixes for clients.

**Symptom.** The row '1002' returned to the site that had deleted it.

**Cause.** Depots accepted the DELETE of the number 1002, which removed no row. The content comparison then took the missing row
for damage.

**Fix.** Before a comparison restores or lists a missing row, `ConvertedDeletes` looks for this site's later DELETE of that key's
number. If there is one, the site deletes the row again under its text.

**Cost.** The new DELETE has the time of the comparison. A row that an earlier release has already restored stays;
`syncline_differences` lists it.

**Tests.** `repro/clients/upgrade_undoes_untyped_delete.py`.
