package io.syncline.sim.simulation.fault;

import java.util.Map;
import java.util.function.BooleanSupplier;

/** Related faults, and the state that undoing them needs. */
interface FaultGroup {
  /** Returns an injector for each fault. It returns false if the fault is not possible now. */
  Map<Fault, BooleanSupplier> getInjectors();

  /** Ends each active fault with {@code probability}. */
  void endFaults(double probability);
}
