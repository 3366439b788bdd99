package io.syncline.storage.localtrigger;

import io.syncline.core.sql.SqlText;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.SchemaObject;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Digests of the tables that triggers write, independent of the order of their rows. Each pair of
 * columns has its own, so that a random column does not hide a difference in the others.
 */
final class OutputDigests {
  private final Database database;
  private final ObjectDependencies dependencies;
  private final Map<String, long[]> digestsByTableName = new HashMap<>();

  OutputDigests(Database database, ObjectDependencies dependencies, List<SchemaObject> triggers) {
    this.database = database;
    this.dependencies = dependencies;
    triggers.stream()
        .flatMap(this::streamOutputNames)
        .distinct()
        .forEach(name -> digestsByTableName.put(name, computeDigests(name)));
  }

  /**
   * Returns whether {@code first} and {@code last} agree on a digest of a table of {@code trigger}
   * that differs here.
   */
  boolean differsFromBoth(SchemaObject trigger, OutputDigests first, OutputDigests last) {
    long[] ownDigests = getDigests(trigger);
    long[] firstDigests = first.getDigests(trigger);
    long[] lastDigests = last.getDigests(trigger);
    return IntStream.range(0, ownDigests.length)
        .anyMatch(
            index ->
                firstDigests[index] == lastDigests[index]
                    && ownDigests[index] != lastDigests[index]);
  }

  private long[] getDigests(SchemaObject trigger) {
    return streamOutputNames(trigger)
        .map(digestsByTableName::get)
        .flatMapToLong(Arrays::stream)
        .toArray();
  }

  /** A full-text table is represented by its stored text and token counts. */
  private Stream<String> streamOutputNames(SchemaObject trigger) {
    return dependencies.findWrittenNames(trigger.parseSql()).stream()
        .flatMap(
            name -> {
              List<String> shadowNames =
                  Stream.of(name + "_content", name + "_docsize")
                      .filter(shadowName -> hasType(shadowName, "shadow"))
                      .toList();
              return shadowNames.isEmpty() && !hasType(name, "view")
                  ? Stream.of(name)
                  : shadowNames.stream();
            });
  }

  private boolean hasType(String name, String type) {
    return database.queryLong("SELECT type = ? FROM pragma_table_list(?)", type, name) != 0;
  }

  private long[] computeDigests(String tableName) {
    try (Statement row =
        database.prepare("SELECT * FROM main." + SqlText.quoteIdentifier(tableName))) {
      long[] hashes = new long[row.getColumnCount()];
      long[] digests = new long[hashes.length * (hashes.length + 1) / 2];
      while (row.step()) {
        int pairIndex = 0;
        for (int column = 0; column < hashes.length; column++) {
          hashes[column] = hashValue(row.getValue(column));
          for (int other = 0; other <= column; other++) {
            digests[pairIndex++] += hashes[column] * (Long.reverse(hashes[other]) | 1);
          }
        }
      }
      return digests;
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return new long[0]; // The table is missing, or its module cannot scan it.
    }
  }

  /** The last digits of a sum of reals depend on the order of its terms. */
  private static long hashValue(Value value) {
    return new SplittableRandom(
            value.toObject() instanceof Double real
                ? Float.hashCode(real.floatValue())
                : value.hashCode())
        .nextLong();
  }
}
