package io.syncline.planner.plan;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.CatalogCodec;
import io.syncline.core.schema.Table;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the transforms of one file, whose further expressions are residual. Transforms stay in the
 * catalog, so a large catalog keeps its remaining capacity for few and short ones.
 */
final class TransformBudget {
  private static final int MAX_COUNT = 128;
  private static final int REDUCED_COUNT = 8;
  private static final int LARGE_TABLE_DERIVATION_COUNT = 1024;
  private static final int MAX_SQL_LENGTH = 64 << 10;
  private static final int REDUCED_SQL_LENGTH = 1 << 10;
  private static final int LARGE_CATALOG_BYTES = Migration.MAX_ENCODED_BYTES / 4;
  private static final int FULL_CATALOG_BYTES = Migration.MAX_ENCODED_BYTES / 4 * 3;

  private final Map<Table, Integer> remainingCounts = new HashMap<>();
  private int remainingSqlLength;

  TransformBudget(Catalog previous) {
    ByteWriter encoded = new ByteWriter();
    new CatalogCodec(Migration.FORMAT_VERSION).writeCatalog(encoded, previous);
    if (encoded.getSize() < FULL_CATALOG_BYTES) {
      remainingSqlLength =
          encoded.getSize() < LARGE_CATALOG_BYTES ? MAX_SQL_LENGTH : REDUCED_SQL_LENGTH;
    }
  }

  /** Returns whether {@code sql} can be a transform of {@code table}, and counts it if so. */
  boolean reserveTransform(Table table, String sql) {
    int remainingCount = remainingCounts.computeIfAbsent(table, TransformBudget::getMaxCount);
    if (remainingCount == 0 || sql.length() > remainingSqlLength) {
      return false;
    }
    remainingCounts.put(table, remainingCount - 1);
    remainingSqlLength -= sql.length();
    return true;
  }

  private static int getMaxCount(Table table) {
    long derivationCount =
        table.getColumns().stream().filter(column -> column.derivation() != null).count();
    return derivationCount < LARGE_TABLE_DERIVATION_COUNT ? MAX_COUNT : REDUCED_COUNT;
  }
}
