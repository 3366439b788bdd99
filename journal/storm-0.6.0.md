# The storm on the way to 0.6.0

## Does a storm of 12 depots stand for the full one?

A full storm takes 272 machines and 470 core-hours. With 12 depots and `--laptops 3000`, each depot and each real laptop still merges all 60 million edits,
and each depot still serves 25 laptops. Only separate two-core machines, each with its own disk and page cache, can show whether their times and shares
then match [the full storm of 0.5.0](storm-0.5.0.md). If they do, this size can find the next bottleneck at a tenth of the cost.
