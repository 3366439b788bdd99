package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import java.util.stream.Stream;

/** Selects the writer of merges. The system property {@value #PROPERTY} overrides the default. */
public enum WriterMode {
  /** The page writer for large merges, and the SQL writer for small ones. */
  AUTO,
  /** Always the SQL writer, which is several times slower. Use it to rule the page writer out. */
  SQL,
  /**
   * The page writer wherever it can run. Its fixed cost makes small merges slower, so this is for
   * tests. See journal/page-merge.md.
   */
  PAGE;

  public static final String PROPERTY = "syncline.merge.writer";

  public static WriterMode readProperty() {
    String name = System.getProperty(PROPERTY, "auto");
    return Stream.of(values())
        .filter(mode -> mode.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () -> new SynclineException(PROPERTY + "=" + name + " must be auto, sql or page"));
  }
}
