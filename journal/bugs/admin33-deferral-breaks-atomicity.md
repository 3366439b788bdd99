# A failed `sql` script with Prisma's pragmas kept its earlier statements

- **Found by** an independent, model-run test of the fixes to the driver and to publishing.
- **Symptom.** A DELETE stayed after a later statement failed.
- **Cause.** The first fix of admin32 ended the leading pragmas at `defer_foreign_keys`, and a pragma in the body disables the
  transaction.
- **Fix.** All outer pragmas stay outside. A leading `defer_foreign_keys` is repeated after BEGIN.
- **Cost.** None.
- **Tests.** `SqlExecutorTest`, `repro/regressions/defer_pragma_breaks_script_atomicity.py`.
