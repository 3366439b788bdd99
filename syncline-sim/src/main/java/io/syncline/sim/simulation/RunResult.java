package io.syncline.sim.simulation;

import io.syncline.sim.simulation.check.Violation;
import java.util.List;
import java.util.Map;

/**
 * The outcome of one seed.
 *
 * @param traceHash covers every step, every observation and every delivered frame
 * @param counters the numbers of edits, rounds and faults by name
 */
public record RunResult(
    long seed,
    List<Violation> violations,
    long traceHash,
    List<String> traceLines,
    Map<String, Long> counters) {}
