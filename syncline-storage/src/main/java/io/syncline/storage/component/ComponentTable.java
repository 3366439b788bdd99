package io.syncline.storage.component;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One table of a {@link ReplicaComponent}, and what the replica's copies and repairs do with it.
 *
 * @param salvageDescription names the rows for a user if salvage copies the table to the file that
 *     replaces the site's; null if it does not
 * @param counterName the entry of {@code _syncline_meta} that counts the rows, if any
 */
public record ComponentTable(
    String name,
    Set<Policy> policies,
    @Nullable String salvageDescription,
    @Nullable String counterName) {

  /** A rule that code outside the component follows for the table. */
  public enum Policy {
    /** The rows belong to one site, so a snapshot has none. */
    OMITTED_FROM_SNAPSHOT,
    /**
     * The columns {@code table_id} and {@code row_key} name a replicated row, and a subscription's
     * snapshot has the entries of its rows. Without this policy, it has none.
     */
    FILTERED_BY_SUBSCRIPTION,
    /** A repair creates the table without rows if a client has dropped it. */
    RECREATED_BY_REPAIR,
    /** Other connections write single rows during a staged load, which merges their changes. */
    SHARED_DURING_LOAD,
    /** {@link ReplicaComponent#recordBatches} writes it, in the commit of an observer's rows. */
    WRITTEN_FOR_BATCHES
  }

  /** Returns a table that salvage omits, and that has no counter. */
  public static ComponentTable of(String name, Policy... policies) {
    return new ComponentTable(name, Set.of(policies), null, null);
  }

  public ComponentTable withSalvage(String description) {
    return new ComponentTable(name, policies, description, counterName);
  }

  public ComponentTable withCounter(String newCounterName) {
    return new ComponentTable(name, policies, salvageDescription, newCounterName);
  }

  public boolean hasPolicy(Policy policy) {
    return policies.contains(policy);
  }
}
