# A long chain of transforms overflowed the stack

**Found by.** An independent, model-run test of migrations.

**Symptom.** After 40 files with 100 conditional UPDATEs of one column, one late edit stopped merging on every site.

**Cause.** `RowDeriver` recursed once per statement.

**Fix.** It uses an explicit stack, and a map of the derived values. The stopped merge succeeds after the upgrade.

**Cost.** None measured.

**Tests.** `repro/schema/transform_chain_overflows_stack.py`.
