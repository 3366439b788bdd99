package io.syncline.pages.sqlite;

import io.syncline.core.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;

/** Makes the capture triggers of a connection read an injected clock. */
public final class SqlClock {
  private SqlClock() {}

  /**
   * Overrides {@code julianday()} without arguments, SQLite's shorthand for {@code
   * julianday('now')}, unless {@code clock} is the system's. Calls with arguments keep their
   * built-in meaning.
   */
  public static void installClock(Connection connection, Clock clock) throws SQLException {
    if (clock.equals(Clock.SYSTEM)) {
      return;
    }
    org.sqlite.Function function =
        new org.sqlite.Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(JulianDay.fromEpochMillis(clock.getEpochMillis()));
          }
        };
    org.sqlite.Function.create(connection, "julianday", function, 0, 0);
  }
}
