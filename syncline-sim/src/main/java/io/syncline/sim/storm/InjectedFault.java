package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A period in which depots were cut off, silent or without power. */
record InjectedFault(Set<Integer> depotIndexes, long startMillis, long endMillis) {
  private static final Pattern SYNTAX = Pattern.compile("(\\d+(?:,\\d+)*)@(\\d+)-(\\d+)");

  /** Parses {@code DEPOT[,DEPOT...]@START-END}, with times in seconds since 1970. */
  static InjectedFault parseFault(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new SynclineException(
          "fault=" + text + " does not have the form DEPOT[,DEPOT...]@START-END");
    }
    return new InjectedFault(
        Stream.of(matcher.group(1).split(",", -1))
            .map(Integer::valueOf)
            .collect(Collectors.toSet()),
        Long.parseLong(matcher.group(2)) * 1000,
        Long.parseLong(matcher.group(3)) * 1000);
  }

  boolean affectsPeriod(int depotIndex, double periodStartMillis, double periodSeconds) {
    return depotIndexes.contains(depotIndex)
        && periodStartMillis <= endMillis
        && periodStartMillis + periodSeconds * 1000 >= startMillis;
  }
}
