/**
 * The seeded tables and edits of the benchmarks, their expected contents and the plain SQLite
 * baseline.
 */
package io.syncline.sim.bench.workload;
