# `bench reconnect --aged-edits` failed with the cold variants

- **Found by** an independent, model-run test of the benchmarks.
- **Symptom.** At a small scale, the timed `sync` reported differing rows and exited with 1.
- **Cause.** Only the laptop had the aged row clocks, and `sync` compares them with the depot.
- **Fix.** `Fixture` ages both sites.
- **Cost.** The setup ages two files. The figure for `--aged-edits` in [the figures of 0.2.0](figures-0.3.0.md) was measured with a depot that was not aged.
- **Tests.** `BenchCommandTest.benchmarkEndsWithTheExpectedContents`.
