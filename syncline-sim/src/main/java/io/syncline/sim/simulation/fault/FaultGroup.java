package io.syncline.sim.simulation.fault;

import java.util.function.BooleanSupplier;
import java.util.Map;

/** Related faults, and the state that undoing them needs. */
interface FaultGroup {
  /** Returns an injector for each fault. It returns false if the fault is not possible now. */
  Map<Fault, BooleanSupplier> getInjectors();

  /** Ends each active fault with {@code probability}. */
  void endFaults(double probability);
}
