# The size and order of merge transactions

Two goals pull apart: an application's commit should wait at most 250 ms, and a long backlog should cost no more per
edit than the 500,000-edit job. The base is the 1.95 GB reference database. Unless noted, figures are single runs on
six cores of a busy 32-core AMD EPYC, where the same transaction varied by a factor of 1.5.
