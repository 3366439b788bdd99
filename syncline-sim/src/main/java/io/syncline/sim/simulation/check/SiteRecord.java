package io.syncline.sim.simulation.check;

import io.syncline.sim.simulation.workload.Observation;
import io.syncline.sim.simulation.workload.Transaction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the recorder knows about one host. */
final class SiteRecord {
  /** Replaced and never modified, because observations share it. */
  BitSet ownEditIds = new BitSet();

  BitSet replicatedEditIds = new BitSet();

  /** Transactions under a clock more than five minutes fast, with no evidence of that yet. */
  final List<Transaction> fastTransactions = new ArrayList<>();

  /** The edits since the last clock step. */
  final BitSet editIdsSinceClockStep = new BitSet();

  /** Whether a verified depot has refused the clock since its last step. */
  boolean isClockRefused;

  /** Set from a restore, a loss of files or a join until a round that is not isolated. */
  boolean isLogIncomplete;

  /** Counts the events after which a running round can no longer be judged. */
  int disturbanceCount;

  @Nullable Observation lastObservation;
}
