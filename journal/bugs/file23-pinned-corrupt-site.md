# Pinned corrupt site

Found by an independent, model-run code review. A pinned device never replaced its corrupt file.

**Cause.** The snapshot's version exceeded the pin.

**Fix.** Depots have no older snapshot, so the pin rises to that version, with a warning.

**Given up:** keeping the pin. The unreadable rows exist only at later versions, and a migration has no inverse: after
`SET code = upper(code)`, a snapshot without the hidden column is the same for `a` and `A`. Keeping the version would need wrong rows or no replacement.

**Failed attempt:** if the integrity check faulted only the applied vector or local tables, the `ReadableCopy` replaced the file. That kept the pin.
But a stale page beside the damaged one passes the check, and a site below the depot's version compares no rows. It kept an overwritten value
while `sync` exited with 0; the snapshot corrects that value.

**Tests.** `repro/review/salvage_pinned_site.py`.
