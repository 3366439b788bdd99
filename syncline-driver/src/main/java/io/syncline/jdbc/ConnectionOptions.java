package io.syncline.jdbc;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.OptionalInt;
import java.util.Properties;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/**
 * The parsed URL and properties of a connection. See {@link SynclineDriver}.
 *
 * @param properties passed on to sqlite-jdbc, for settings such as {@code date_class}
 */
record ConnectionOptions(
    Path directory,
    boolean isSyncEnabled,
    OptionalInt schemaVersion,
    int busyTimeoutMillis,
    Properties properties) {
  static final String URL_PREFIX = "jdbc:syncline:";
  static final List<String> NAMES = List.of("sync", "schemaVersion", "busyTimeout");

  static ConnectionOptions createDefault(Path directory) {
    return new ConnectionOptions(
        directory, false, OptionalInt.empty(), Database.BUSY_TIMEOUT_MILLIS, new Properties());
  }

  static ConnectionOptions parse(String url, Properties givenProperties) throws SQLException {
    Properties properties = new Properties();
    givenProperties.forEach((name, value) -> properties.put(name, String.valueOf(value)));
    String[] parts = url.substring(URL_PREFIX.length()).split("\\?", 2);
    for (String option : parts.length < 2 ? new String[0] : parts[1].split("&", -1)) {
      String[] nameAndValue = option.split("=", 2);
      if (nameAndValue.length < 2 || !NAMES.contains(nameAndValue[0])) {
        throw new SQLException(
            Text.format(
                "invalid URL option '%s'; expected NAME=VALUE with a name in %s", option, NAMES));
      }
      properties.put(nameAndValue[0], nameAndValue[1]);
    }
    String sync = properties.getProperty("sync", "false");
    if (!sync.equals("true") && !sync.equals("false")) {
      throw new SQLException("invalid sync=" + sync + "; expected true or false");
    }
    return new ConnectionOptions(
        parseDirectory(parts[0]),
        sync.equals("true"),
        parseInteger(properties, "schemaVersion"),
        parseInteger(properties, "busyTimeout").orElse(Database.BUSY_TIMEOUT_MILLIS),
        properties);
  }

  /** Returns sqlite-jdbc's settings. Those that the guarantees depend on override the caller's. */
  Properties createSqliteProperties() {
    Properties sqliteProperties = new Properties();
    sqliteProperties.put("foreign_keys", "true");
    // sqlite-jdbc's default is too short for the literal of a large value.
    sqliteProperties.put("limit_sql_length", Integer.toString(Integer.MAX_VALUE));
    sqliteProperties.putAll(properties);
    sqliteProperties.remove("password");
    sqliteProperties.remove("application_id");
    SQLiteConfig config = new SQLiteConfig(sqliteProperties);
    config.setOpenMode(SQLiteOpenMode.NOMUTEX); // sqlite-jdbc already serializes native calls.
    config.setJournalMode(SQLiteConfig.JournalMode.WAL);
    config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
    config.setLockingMode(SQLiteConfig.LockingMode.NORMAL);
    config.setBusyTimeout(busyTimeoutMillis);
    config.setExplicitReadOnly(false);
    return config.toProperties();
  }

  /** Returns a URI that does not create {@code file}. ATTACH inherits only the open flags. */
  String formatUri(Path file) {
    int flags = new SQLiteConfig(createSqliteProperties()).getOpenModeFlags();
    return Database.toUri(file) + ((flags & SQLiteOpenMode.READWRITE.flag) != 0 ? "?mode=rw" : "");
  }

  private static Path parseDirectory(String text) throws SQLException {
    if (text.isEmpty()) {
      throw new SQLException("the URL names no directory; expected " + URL_PREFIX + "DIR");
    }
    try {
      return Path.of(text);
    } catch (InvalidPathException e) {
      throw new SQLException("invalid site directory: " + e.getMessage(), e);
    }
  }

  private static OptionalInt parseInteger(Properties properties, String name) throws SQLException {
    String text = properties.getProperty(name);
    if (text != null && !text.matches("[0-9]{1,9}")) {
      throw new SQLException(
          Text.format("invalid %s=%s; expected a non-negative integer", name, text));
    }
    return text == null ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(text));
  }
}
