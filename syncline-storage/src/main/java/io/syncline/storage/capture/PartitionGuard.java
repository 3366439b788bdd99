package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.schema.Column;
import io.syncline.core.util.Text;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.List;

/**
 * Generates the triggers that refuse a row of a partition that the {@link PartitionStore} lacks.
 */
final class PartitionGuard {
  private PartitionGuard() {}

  /** Returns BEFORE triggers; none for a shared table. */
  static List<String> createTriggers(CapturedTable table) {
    Column column = table.table().getPartitionColumn();
    if (column == null) {
      return List.of();
    }
    String name = quoteIdentifier(column.name());
    String condition =
        Text.format(
            "typeof(NEW.%1$s) NOT IN('text','integer') OR NOT EXISTS(SELECT 1 FROM %2$s WHERE name=CAST(NEW.%1$s AS TEXT) COLLATE BINARY)",
            name, PartitionStore.TABLE);
    String subject = table.table().getName() + "." + column.name();
    String advice = " a partition that this site holds; see the view syncline_subscription";
    List<String> body =
        List.of(
            Text.format(
                "INSERT INTO _syncline_refused_partition VALUES(%s||quote(NEW.%s)||%s)",
                quoteString(subject + " = "), name, quoteString(" is not" + advice)),
            "SELECT RAISE(ABORT," + quoteString(subject + " must be" + advice) + ")");
    return List.of(
        table.createTrigger("partition_insert", "BEFORE INSERT", condition, body),
        table.createTrigger("partition_update", "BEFORE UPDATE OF " + name, condition, body));
  }
}
