package io.syncline.sim.storm;

import io.syncline.sim.storm.StormRecords.CheckRecord;
import io.syncline.sim.storm.StormRecords.ClientRecord;
import io.syncline.sim.storm.StormRecords.DigestRecord;
import io.syncline.sim.storm.StormRecords.Milestone;
import io.syncline.sim.storm.StormRecords.MilestoneRecord;
import io.syncline.sim.storm.StormRecords.PushRecord;
import io.syncline.sim.storm.StormRecords.SaveRecord;
import io.syncline.sim.storm.StormRecords.UsageRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The records of all machines, and the verdict on their contents. */
final class StormResults {
  private final StormPlan plan;
  private final Path directory;
  private final Map<Class<?>, List<?>> recordsByType = new HashMap<>();
  private final Map<Integer, List<PushRecord>> pushesBySiteId;
  private final Map<String, List<UsageRecord>> usageBySiteName;

  StormResults(StormPlan plan, Path directory) {
    this.plan = plan;
    this.directory = directory;
    usageBySiteName =
        StormRecords.readRecords(directory, UsageRecord.class).stream()
            .collect(Collectors.groupingBy(UsageRecord::siteName));
    pushesBySiteId =
        StormRecords.readRecords(directory, PushRecord.class).stream()
            .sorted(Comparator.comparingLong(PushRecord::epochMillis))
            .collect(Collectors.groupingBy(PushRecord::siteId));
  }

  <T extends Record> Stream<T> streamRecords(Class<T> type) {
    return recordsByType
        .computeIfAbsent(type, unused -> StormRecords.readRecords(directory, type))
        .stream()
        .map(type::cast);
  }

  /**
   * Returns the first time, since a restarted depot repeats its records; infinite if there is none.
   */
  double findMilestoneMillis(String siteName, Milestone milestone) {
    return streamRecords(MilestoneRecord.class)
        .filter(record -> record.siteName().equals(siteName) && record.milestone() == milestone)
        .mapToDouble(MilestoneRecord::epochMillis)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Returns when each offline edit of the laptop was durable on some depot; infinite if never. */
  double findPushMillis(int laptopIndex) {
    Set<Long> sequences = new HashSet<>();
    long editCount = 0;
    for (PushRecord push :
        pushesBySiteId.getOrDefault(plan.laptopSiteIds().get(laptopIndex), List.of())) {
      editCount += sequences.add(push.sequence()) ? push.editCount() : 0;
      if (editCount >= plan.countEditsPerSite()) {
        return (double) push.epochMillis();
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  /** Returns when each save of the laptop was first in a depot's log, in the order of the saves. */
  List<Long> listSaveLogMillis(int laptopIndex) {
    SortedMap<Long, PushRecord> pushesBySequence = new TreeMap<>();
    pushesBySiteId
        .getOrDefault(plan.laptopSiteIds().get(laptopIndex), List.of())
        .forEach(push -> pushesBySequence.putIfAbsent(push.sequence(), push));
    return pushesBySequence.values().stream()
        .flatMap(push -> Stream.generate(push::epochMillis).limit(push.editCount()))
        .skip(plan.countEditsPerSite())
        .toList();
  }

  /** Returns the records of the site's machine whose middle lies between the two times. */
  Stream<UsageRecord> streamUsage(String siteName, double startMillis, double endMillis) {
    return usageBySiteName.getOrDefault(siteName, List.of()).stream()
        .filter(
            record -> {
              double middleMillis = (double) record.epochMillis() - record.durationMillis() / 2.0;
              return middleMillis >= startMillis && middleMillis < endMillis;
            });
  }

  DoubleStream streamPushMillis() {
    return IntStream.range(0, plan.laptopSiteIds().size())
        .mapToDouble(this::findPushMillis)
        .filter(Double::isFinite);
  }

  /**
   * Returns what is missing or wrong. It is empty only for a finished run with the right contents.
   */
  List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    int measuredCount = plan.countMeasuredLaptops();
    int laptopCount = plan.laptopSiteIds().size();
    checkCount(problems, "durable pushes", laptopCount, streamPushMillis().count());
    checkCount(
        problems,
        "finished simulated laptops",
        laptopCount - measuredCount,
        streamRecords(ClientRecord.class).map(ClientRecord::laptopIndex).distinct().count());
    checkCount(
        problems,
        "checked laptops",
        measuredCount,
        streamRecords(CheckRecord.class).map(CheckRecord::siteName).distinct().count());
    checkCount(
        problems,
        "sites with a digest",
        measuredCount + plan.depotAddresses().size(),
        streamRecords(DigestRecord.class).map(DigestRecord::siteName).distinct().count());
    checkCount(
        problems,
        "distinct digests",
        1,
        streamRecords(DigestRecord.class).map(DigestRecord::digest).distinct().count());
    long savedRowCount =
        streamRecords(SaveRecord.class).mapToLong(save -> save.seconds().size() + 1L).sum();
    streamRecords(DigestRecord.class)
        .mapToLong(DigestRecord::savedRowCount)
        .distinct()
        .forEach(rowCount -> checkCount(problems, "saved rows", savedRowCount, rowCount));
    streamRecords(CheckRecord.class)
        .filter(check -> !check.differences().isEmpty())
        .forEach(check -> problems.add(check.siteName() + ": " + check.differences().get(0)));
    return problems;
  }

  private static void checkCount(List<String> problems, String name, long expected, long actual) {
    if (expected != actual) {
      problems.add(name + ": expected=" + expected + ", actual=" + actual);
    }
  }
}
