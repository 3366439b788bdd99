package io.syncline.sync.client;

import io.syncline.core.partition.Subscription;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.sync.control.DepotInfo;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Orders the depots that a site dials.
 *
 * <p>A site that leaves a partition can have the only copy of entries in it, which a regional depot
 * without that partition neither accepts nor reports as missing. So the site prefers a depot that
 * also holds the partition, until its replica has left it and its batches in it are replicated.
 */
final class DepotSelector {
  private static final int MAX_FOREIGN_DEPOT_COUNT = 3;

  private final NodeServices services;
  private PartitionIdSet pendingPartitions = PartitionIdSet.SHARED;
  private List<Address> foreignAddresses = List.of();

  DepotSelector(NodeServices services) {
    this.services = services;
  }

  /** Call before each round. Completes with whether the order can have changed. */
  CompletableFuture<Boolean> readPendingPartitions() {
    if (!services.getControl().getView().getHolders().hasRegionalDepot()) {
      return CompletableFuture.completedFuture(false);
    }
    foreignAddresses = chooseForeignAddresses();
    return services
        .getReplica()
        .submit(DepotSelector::readPendingPartitions)
        .thenApply(
            partitions -> {
              pendingPartitions = partitions;
              return true;
            });
  }

  private List<Address> chooseForeignAddresses() {
    Subscription subscription = services.getSite().getSubscription();
    List<Address> addresses = new ArrayList<>();
    services.getControl().getView().getDepots().stream()
        .filter(depot -> !depot.partitions().covers(subscription))
        .flatMap(depot -> Stream.ofNullable(depot.address()))
        .forEach(addresses::add);
    Collections.shuffle(addresses, new Random(services.getEnvironment().getRandom().nextLong()));
    return addresses.stream().limit(MAX_FOREIGN_DEPOT_COUNT).toList();
  }

  /**
   * Appends a few depots that will refuse this site. If it reaches no holder, their control records
   * can still tell it of a new depot or a new subscription.
   */
  List<Address> listFailoverAddresses(List<Address> requestedDepots) {
    return requestedDepots.isEmpty()
        ? Stream.concat(listAddresses(requestedDepots).stream(), foreignAddresses.stream())
            .distinct()
            .toList()
        : requestedDepots;
  }

  private static PartitionIdSet readPendingPartitions(Replica replica) {
    if (replica.getSubscription().isAll()) {
      return PartitionIdSet.ALL;
    }
    Set<Integer> partitionIds = new HashSet<>(replica.getSubscription().getPartitionIds());
    SealedBatches sealed = replica.getSealedBatches();
    sealed.forEachUnconfirmedBatch(
        sealed.getReplicatedSequence(), batch -> partitionIds.add(batch.header().getPartitionId()));
    return new PartitionIdSet(partitionIds);
  }

  boolean holdsPendingPartitions(SiteIdentity depot) {
    PartitionIdSet held = services.getControl().getView().getDepotPartitions(depot.siteId());
    return held.isAll()
        || (!pendingPartitions.isAll() && held.containsAll(pendingPartitions.ids()));
  }

  /** Returns the addresses of the depots for which {@link #holdsPendingPartitions} is false. */
  Set<Address> selectPartialAddresses() {
    Set<Address> addresses = new HashSet<>();
    for (DepotInfo depot : services.getControl().getView().getDepots()) {
      if (depot.address() != null && !holdsPendingPartitions(depot.identity())) {
        addresses.add(depot.address());
      }
    }
    return addresses;
  }

  /**
   * Returns {@code requestedDepots} unless it is empty. Otherwise returns the depots named at
   * enrollment, then the others in random order, and headquarters last if some depot is regional.
   */
  List<Address> listAddresses(List<Address> requestedDepots) {
    if (!requestedDepots.isEmpty()) {
      return requestedDepots;
    }
    List<Address> addresses = new ArrayList<>(services.getSite().getDepotAddresses());
    List<Address> enrolled = services.getSite().getControlStore().getEnrollmentAddresses();
    List<Address> others =
        addresses.subList(
            (int) addresses.stream().filter(enrolled::contains).count(), addresses.size());
    Collections.shuffle(others, new Random(services.getEnvironment().getRandom().nextLong()));
    FleetView view = services.getControl().getView();
    if (view.getHolders().hasRegionalDepot()) {
      Address headquarters = view.findAddress(SiteIdentity.HEADQUARTERS_SITE_ID);
      others.sort(Comparator.comparing(address -> address.equals(headquarters)));
      addresses.sort(Comparator.comparing(selectPartialAddresses()::contains));
    }
    return addresses;
  }
}
