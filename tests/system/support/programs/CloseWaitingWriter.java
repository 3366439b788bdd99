import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Closes a connection whose INSERT waits for the write lock, as a pool does, and then idles with a
 * second connection until the end of input. Arguments: the site directory, and whether to close
 * only after the INSERT has returned.
 */
public class CloseWaitingWriter {
  private static final long DELAY_MILLIS = 1_000;

  public static void main(String[] arguments) throws Exception {
    String url = "jdbc:syncline:" + arguments[0];
    try (Connection idleConnection = DriverManager.getConnection(url)) {
      Connection connection = DriverManager.getConnection(url);
      connection.setAutoCommit(false);
      System.out.println("connected");
      System.in.read();
      Thread writer = new Thread(() -> insertJob(connection));
      writer.start();
      Thread.sleep(DELAY_MILLIS);
      System.out.println("waiting");
      if (Boolean.parseBoolean(arguments[1])) {
        writer.join();
      }
      connection.close();
      writer.join();
      System.out.println("closed");
      System.in.readAllBytes();
    }
  }

  private static void insertJob(Connection connection) {
    try (Statement statement = connection.createStatement()) {
      statement.execute("INSERT INTO job VALUES (1)");
    } catch (SQLException e) {
      System.err.println("INSERT failed: " + e.getMessage());
    }
  }
}
