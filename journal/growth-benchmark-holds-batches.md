# `bench growth` measured held batches

- **Found by** an independent, model-run test of the benchmarks.
- **Symptom.** Batches stayed held as `missing_row`, files reached 52 times the plain size, and the result was still `contents=ok`.
- **Cause.** `ChurnGenerator` let each author see the others' unsent edits, so one day's batches awaited each other. Release 0.2.0 does not hold
  such batches. A real fleet has no such cycle: an author sees only batches that were sealed before its own.
- **Fix.** An author edits only rows that it has received, and names only received writes as replaced. The benchmark fails if a batch stays held.
- **Cost.** None. The product is unchanged.
- **Tests.** `BenchCommandTest.growthAppliesEveryBatch`.
