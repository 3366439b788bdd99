package io.syncline.cli.input;

import io.syncline.core.SynclineException;
import io.syncline.core.partition.Subscription;
import io.syncline.sync.control.PartitionRecords;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads lists of partitions. Text that is one of {@code knownNames} is never divided. */
public record PartitionList(Set<String> knownNames) {
  private static final Pattern SEPARATOR = Pattern.compile("(?U)\\s*[,;\uFF0C\uFF1B]\\s*");
  private static final Pattern SPACES = Pattern.compile("(?U)\\s+");

  /**
   * Each of {@code arguments} has names between commas, semicolons or spaces. No argument means all
   * partitions.
   */
  public Subscription parseSubscription(List<String> arguments) {
    List<String> names =
        arguments.stream()
            .flatMap(text -> splitUnknown(text, SEPARATOR))
            .flatMap(text -> splitUnknown(text, SPACES))
            .filter(name -> !name.isEmpty())
            .toList();
    if (names.isEmpty() && !arguments.isEmpty()) {
      throw new SynclineException("the list of partitions is empty; name at least one");
    }
    return PartitionRecords.decodeSubscription(names);
  }

  private Stream<String> splitUnknown(String text, Pattern separator) {
    return knownNames.contains(text) ? Stream.of(text) : separator.splitAsStream(text);
  }
}
