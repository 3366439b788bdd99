package io.syncline.pages.sqlite;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.nio.file.Path;
import java.sql.SQLException;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** A failed SQLite call. */
public final class StorageException extends SynclineException {
  private static final long serialVersionUID = 1;
  private final int primaryCode;
  private final String fileName;

  public StorageException(Path file, SQLException cause) {
    super(Text.format("%s: %s%s", file, cause.getMessage(), describeRemedy(cause)), cause);
    primaryCode =
        isVirtualTableInconsistent(cause)
            ? SQLiteErrorCode.SQLITE_ERROR.code
            : cause.getErrorCode() & 0xFF;
    fileName = file.toString();
  }

  /** Returns the failure for a {@code defect} that an integrity check has found. */
  public static StorageException forCorruptFile(Path file, String defect) {
    return new StorageException(
        file, new SQLException(defect, null, SQLiteErrorCode.SQLITE_CORRUPT.code));
  }

  public boolean isCorruptionOf(Path file) {
    return isCorrupt() && fileName.equals(file.toString());
  }

  /** Returns whether another connection held the lock until the timeout. */
  public boolean isBusy() {
    return primaryCode == SQLiteErrorCode.SQLITE_BUSY.code;
  }

  /**
   * Returns whether the file is malformed or has an unreadable sector. SQLite reports the latter as
   * SQLITE_CORRUPT on Unix, and as SQLITE_IOERR_READ on Windows.
   */
  public boolean isCorrupt() {
    return primaryCode == SQLiteErrorCode.SQLITE_CORRUPT.code
        || primaryCode == SQLiteErrorCode.SQLITE_NOTADB.code
        || hasResultCode(SQLiteErrorCode.SQLITE_IOERR_READ);
  }

  /** Returns whether the file ended within a page that SQLite read. */
  public boolean isShortRead() {
    return hasResultCode(SQLiteErrorCode.SQLITE_IOERR_SHORT_READ);
  }

  private boolean hasResultCode(SQLiteErrorCode code) {
    return getCause() instanceof SQLiteException cause && cause.getResultCode() == code;
  }

  boolean isValueTooLarge() {
    return primaryCode == SQLiteErrorCode.SQLITE_TOOBIG.code;
  }

  public boolean isDiskFull() {
    return primaryCode == SQLiteErrorCode.SQLITE_FULL.code;
  }

  /** Returns whether the statement or its values caused the failure, and not the file or a lock. */
  public boolean isStatementError() {
    return switch (SQLiteErrorCode.getErrorCode(primaryCode)) {
      case SQLITE_ERROR, SQLITE_CONSTRAINT, SQLITE_MISMATCH, SQLITE_TOOBIG, SQLITE_RANGE -> true;
      default -> false;
    };
  }

  /** A virtual table reports this about its own contents, in a file whose pages are intact. */
  private static boolean isVirtualTableInconsistent(SQLException cause) {
    return cause instanceof SQLiteException failure
        && failure.getResultCode() == SQLiteErrorCode.SQLITE_CORRUPT_VTAB;
  }

  private static String describeRemedy(SQLException cause) {
    if (isVirtualTableInconsistent(cause)) {
      return "; a virtual table does not match its content, so rebuild it: for a full-text table NAME, run INSERT INTO NAME(NAME) VALUES ('rebuild')";
    }
    return switch (SQLiteErrorCode.getErrorCode(cause.getErrorCode() & 0xFF)) {
      case SQLITE_IOERR -> "; check that the disk works and has free space, and retry";
      case SQLITE_FULL -> "; free disk space and retry";
      case SQLITE_BUSY -> "; another connection holds a write transaction, so end it and retry";
      case SQLITE_CORRUPT, SQLITE_NOTADB ->
          "; 'sync' or 'serve' replaces a corrupt data.db from a depot and keeps its unsent edits."
              + " They rebuild log.db after you stop Syncline and move it and its -wal file aside;"
              + " for any other file, restore a backup";
      default -> "";
    };
  }
}
