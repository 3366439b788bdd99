package io.syncline.jdbc;

import io.syncline.core.time.Clock;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.DriverPropertyInfo;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.DB;

/**
 * The driver for {@code jdbc:syncline:DIR[?option=value&...]}, where DIR is a site's directory. The
 * options can also be passed as connection properties:
 *
 * <ul>
 *   <li>{@code sync=true} syncs in the background while the site is open in this process.
 *   <li>{@code schemaVersion=N} pins the site to version N before anything migrates.
 *   <li>{@code busyTimeout=MILLIS} bounds the wait for the write lock; the default is ten minutes.
 * </ul>
 */
public final class SynclineDriver implements Driver {
  static {
    try {
      DriverManager.registerDriver(new SynclineDriver());
    } catch (SQLException e) {
      throw new ExceptionInInitializerError(e);
    }
  }

  /** Opens a connection with the default options, whose edits are timed by {@code clock}. */
  public static Connection openConnection(Path directory, Clock clock) throws SQLException {
    return SynclineConnection.open(ConnectionOptions.createDefault(directory), clock);
  }

  /** For the command line's replay of an export, on a result of {@link #openConnection}. */
  public static void setMigrationTriggersEnabled(Connection connection, boolean isEnabled)
      throws SQLException {
    DB database = ((SynclineConnection) connection).getDatabase();
    if (isEnabled) {
      MigrationTriggers.enableTriggers(database);
    } else {
      MigrationTriggers.disableTriggers(database);
    }
  }

  @Override
  public @Nullable Connection connect(String url, @Nullable Properties properties)
      throws SQLException {
    if (!acceptsURL(url)) {
      return null;
    }
    return SynclineConnection.open(
        ConnectionOptions.parse(url, properties == null ? new Properties() : properties),
        Clock.SYSTEM);
  }

  @Override
  public boolean acceptsURL(@Nullable String url) {
    return url != null && url.startsWith(ConnectionOptions.URL_PREFIX);
  }

  @Override
  public DriverPropertyInfo[] getPropertyInfo(String url, Properties properties) {
    return ConnectionOptions.NAMES.stream()
        .map(name -> new DriverPropertyInfo(name, null))
        .toArray(DriverPropertyInfo[]::new);
  }

  @Override
  public int getMajorVersion() {
    return 0;
  }

  @Override
  public int getMinorVersion() {
    return 1;
  }

  @Override
  public boolean jdbcCompliant() {
    return false;
  }

  @Override
  public java.util.logging.Logger getParentLogger() throws SQLFeatureNotSupportedException {
    throw new SQLFeatureNotSupportedException("Syncline logs through SLF4J");
  }
}
