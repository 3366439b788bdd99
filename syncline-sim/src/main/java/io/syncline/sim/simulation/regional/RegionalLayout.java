package io.syncline.sim.simulation.regional;

import io.syncline.core.partition.Subscription;
import io.syncline.sim.simulation.workload.WorkloadPartitions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The subscriptions of a fleet of 8 to 10 depots, headquarters included. A depot without a region
 * of the workload holds {@link #IDLE_REGION}, so it relays only the shared partition.
 */
public record RegionalLayout(
    int index, Map<String, Subscription> depots, Map<String, Subscription> devices) {
  public static final String IDLE_REGION = "idle";
  public static final List<String> REGIONS =
      Stream.concat(WorkloadPartitions.REGIONS.stream(), Stream.of(IDLE_REGION)).toList();

  /**
   * For each layout, the number of full depots besides headquarters, and then each region's
   * regional depots.
   */
  private static final int[][] DEPOT_COUNTS = {
    {0, 2, 2, 2},
    {0, 3, 2, 2},
    {0, 1, 1, 1},
    {1, 1, 2, 1},
    {0, 2, 3, 2},
    {0, 8, 2, 2},
    {0, 2, 1, 0},
    {2, 2, 0, 1}
  };

  /** Few enough that the regions' holders overlap. */
  private static final int CANDIDATE_COUNT = 5;

  private static final int DEVICE_COUNT = 4;

  public static RegionalLayout selectLayout(long seed) {
    // The lowest bit of a seed decides whether subscriptions change.
    int index = Math.floorMod(seed >> 1, DEPOT_COUNTS.length);
    int[] counts = DEPOT_COUNTS[index];
    Random random = new Random(index);
    List<List<String>> regionsByDepot =
        Stream.<List<String>>generate(ArrayList::new).limit(7 + index % 3).toList();
    for (int regionIndex = 0; regionIndex < WorkloadPartitions.REGIONS.size(); regionIndex++) {
      int holderCount = counts[regionIndex + 1];
      List<List<String>> candidates =
          new ArrayList<>(regionsByDepot.subList(0, Math.max(CANDIDATE_COUNT, holderCount)));
      Collections.shuffle(candidates, random);
      for (List<String> regions : candidates.subList(0, holderCount)) {
        regions.add(REGIONS.get(regionIndex));
      }
    }
    Map<String, Subscription> depots = new LinkedHashMap<>();
    for (List<String> regions : regionsByDepot) {
      boolean isFull = depots.size() >= regionsByDepot.size() - counts[0];
      depots.put(
          "depot" + (depots.size() + 2),
          isFull
              ? Subscription.ALL
              : Subscription.of(regions.isEmpty() ? List.of(IDLE_REGION) : regions));
    }
    Map<String, Subscription> devices = new LinkedHashMap<>();
    IntStream.rangeClosed(1, DEVICE_COUNT)
        .forEach(
            number ->
                devices.put("device" + number, WorkloadPartitions.generateSubscription(random)));
    return new RegionalLayout(index, depots, devices);
  }

  /** Returns the least number of holders of a region of the workload, headquarters included. */
  public int countMinHolders() {
    int[] counts = DEPOT_COUNTS[index];
    return 1 + counts[0] + IntStream.of(counts).skip(1).min().orElseThrow();
  }
}
