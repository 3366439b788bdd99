import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/**
 * Opens the URL in the first argument, closes it after three seconds, and prints the duration of
 * both calls.
 */
public class TimedConnection {
  public static void main(String[] arguments) throws Exception {
    System.out.println("state=started");
    long startMillis = System.currentTimeMillis();
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      System.out.println("open_millis=" + (System.currentTimeMillis() - startMillis));
      Thread.sleep(3_000);
      startMillis = System.currentTimeMillis();
    } catch (SQLException failure) {
      System.err.println(failure);
    }
    System.out.println("close_or_failure_millis=" + (System.currentTimeMillis() - startMillis));
  }
}
