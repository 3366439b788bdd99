package io.syncline.storage.salvage;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.Statement;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** SQLite loads no definition after a damaged page of sqlite_schema, which hides intact tables. */
final class SchemaTableRecovery {
  private static final int RESERVED_SIZE_OFFSET = 20;
  private static final int FREELIST_OFFSET = 32;
  private static final int PAGE_HEADER_OFFSET = 100;
  private static final int TABLE_LEAF_TYPE = 13;

  private SchemaTableRecovery() {}

  /**
   * If a row of sqlite_schema is unreadable, copies the pages of {@code source} to {@code file},
   * gives that a new sqlite_schema with the readable rows, and returns true.
   */
  static boolean rewriteIfDamaged(Database source, Path file) {
    Map<Long, Object[]> rowsByRowid = new TreeMap<>();
    Consumer<Statement> collector =
        row ->
            rowsByRowid.put(
                row.getLong(5), IntStream.range(0, 5).mapToObj(row::getValue).toArray());
    if (new ReadableRows(source, ReadableCopy.SCHEMA_TABLE, "*", collector).scanByRowid("rowid")) {
      return false;
    }
    DatabaseFiles.copyPages(source, file);
    clearFirstPage(file, (int) source.queryLong("PRAGMA page_size"));
    try (Database copy = Database.openWithoutSchema(file, Clock.SYSTEM)) {
      copy.executeScript("PRAGMA writable_schema = ON");
      copy.runInTransaction(
          () ->
              rowsByRowid
                  .values()
                  .forEach(
                      values ->
                          copy.execute(
                              "INSERT INTO sqlite_schema VALUES (?, ?, ?, ?, ?)", values)));
    }
    return true;
  }

  /** Makes page 1 an empty leaf, and discards the freelist, which can be damaged too. */
  private static void clearFirstPage(Path file, int pageSize) {
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek(RESERVED_SIZE_OFFSET);
      int usableSize = pageSize - output.readUnsignedByte();
      output.seek(FREELIST_OFFSET);
      output.writeLong(0);
      output.seek(PAGE_HEADER_OFFSET);
      output.writeByte(TABLE_LEAF_TYPE);
      output.writeInt(0); // The first freeblock and the cell count.
      output.writeShort(usableSize); // The start of the cell content; 0 stands for 65,536.
      output.writeByte(0);
    } catch (IOException e) {
      throw new SynclineException(Text.format("cannot write %s: %s", file, e), e);
    }
  }
}
