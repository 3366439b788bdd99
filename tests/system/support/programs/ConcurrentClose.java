import java.sql.*;

/**
 * A timeout thread closes a connection whose worker waits for the write lock, and the worker then
 * closes it too. Another sync=true connection stays open and saves. Arguments: the site directory,
 * and whether the closes overlap.
 */
public class ConcurrentClose {
  public static void main(String[] arguments) throws Exception {
    String url = "jdbc:syncline:" + arguments[0] + "?sync=true&busyTimeout=600";
    boolean isConcurrent = Boolean.parseBoolean(arguments[1]);
    try (Connection main = DriverManager.getConnection(url);
        Statement statement = main.createStatement()) {
      Thread.sleep(4000);
      for (int attempt = 0; attempt < 10; attempt++) {
        Connection connection = DriverManager.getConnection(url);
        statement.execute("BEGIN IMMEDIATE");
        Thread worker =
            new Thread(
                () -> {
                  try (connection) {
                    connection.createStatement().executeUpdate("DELETE FROM job");
                  } catch (SQLException expected) {
                    // SQLITE_BUSY.
                  }
                });
        Thread closer =
            new Thread(
                () -> {
                  try {
                    connection.close();
                  } catch (SQLException e) {
                    e.printStackTrace();
                  }
                });
        worker.start();
        Thread.sleep(isConcurrent ? 300 : 900);
        closer.start();
        Thread.sleep(isConcurrent ? 700 : 100);
        statement.execute("COMMIT");
        worker.join();
        closer.join();
      }
      statement.executeUpdate("INSERT INTO job(title) VALUES ('saved')");
      Thread.sleep(15000);
      try (ResultSet row =
          statement.executeQuery("SELECT pending_edit_count, sync_problem FROM syncline_status")) {
        row.next();
        System.out.println(
            "pending_edit_count=" + row.getLong(1) + "\nsync_problem=" + row.getString(2));
      }
    }
  }
}
