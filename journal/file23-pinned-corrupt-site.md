# Pinned corrupt site

Found by an independent, model-run code review. A pinned device never replaced its corrupt file.

**Cause.** The snapshot's version exceeded the pin.

**Fix.** Depots have no older snapshot, so the pin rises to that version, with a warning.

**Given up:** keeping the pin. The unreadable rows exist only at later versions, and a migration has no inverse: after
`SET code = upper(code)`, a snapshot without the hidden column is the same for `a` and `A`. Keeping the version would need wrong rows or no replacement.
Damage that spares every replicated table could be repaired in place; that was not built.

**Tests.** `repro/review/salvage_pinned_site.py`.
