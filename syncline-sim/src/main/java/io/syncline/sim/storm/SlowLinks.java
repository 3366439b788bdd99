package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The measured laptops whose links were throttled. */
record SlowLinks(Set<Integer> laptopIndexes, int megabitsPerSecond) {
  static final SlowLinks NONE = new SlowLinks(Set.of(), 0);

  private static final Pattern SYNTAX = Pattern.compile("(\\d+(?:,\\d+)*)@([1-9]\\d*)");

  static SlowLinks parseLinks(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new SynclineException(
          "slowLinks=" + text + " does not have the form LAPTOP[,LAPTOP...]@MBIT_PER_SECOND");
    }
    return new SlowLinks(
        Stream.of(matcher.group(1).split(",", -1))
            .map(Integer::valueOf)
            .collect(Collectors.toSet()),
        Integer.parseInt(matcher.group(2)));
  }

  boolean containsLaptop(LaptopTimes laptop) {
    return laptopIndexes.contains(laptop.laptopIndex());
  }

  /** Returns the laptops that are not on a slow link. */
  Stream<LaptopTimes> omitLaptops(List<LaptopTimes> laptops) {
    return laptops.stream().filter(laptop -> !containsLaptop(laptop));
  }
}
