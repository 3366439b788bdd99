package io.syncline.sim.simulation.fleet;

import io.syncline.pages.sqlite.Database;
import java.sql.SQLException;
import java.util.Random;
import org.sqlite.Function;

/** Replaces SQLite's {@code randomblob}, whose bytes would make a simulation irreproducible. */
final class SeededRandomBlob extends Function {
  private final Random random;

  SeededRandomBlob(long seed) {
    random = new Random(seed);
  }

  void registerFunction(Database database) {
    try {
      Function.create(database.getConnection(), "randomblob", this, 1, 0);
    } catch (SQLException e) {
      throw new IllegalStateException("cannot register the function randomblob", e);
    }
  }

  @Override
  protected void xFunc() throws SQLException {
    byte[] bytes = new byte[Math.max(1, value_int(0))];
    random.nextBytes(bytes);
    result(bytes);
  }
}
