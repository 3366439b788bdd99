/**
 * Records what the clients of real processes observe under faults, and checks the record against
 * the guarantees.
 */
package io.syncline.sim.checker;
