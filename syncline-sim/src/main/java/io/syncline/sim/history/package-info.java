/**
 * Generates histories of schemas, SQL and deliveries, runs them on real SQLite files without a
 * network, and compares every replica with the reference model. See {@code
 * docs/internals/testing-histories.md}.
 */
package io.syncline.sim.history;
