import io.syncline.jdbc.Syncline;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Arguments: the scenario, the site's directory, whether to apply the trigger, and libfaketime's
 * offset file.
 */
public class DriverScenarios {
  public static void main(String[] arguments) throws Exception {
    boolean isTriggered = Boolean.parseBoolean(arguments[2]);
    try (Syncline site = Syncline.open(Path.of(arguments[1]));
        Connection connection = site.openConnection()) {
      connection.setAutoCommit(false);
      connection.createStatement().executeUpdate("INSERT INTO job VALUES (1, 'new')");
      if (arguments[0].equals("clock-step")) {
        if (isTriggered) {
          Files.writeString(Path.of(arguments[3]), "+120\n");
        }
        Thread.sleep(2_500);
        site.getStatus();
      } else if (isTriggered) {
        Thread.currentThread().interrupt();
      }
      try {
        connection.commit();
        System.out.println("committed");
      } catch (SQLException e) {
        connection.rollback();
        System.out.println("failed: " + e.getMessage());
      }
      Thread.interrupted();
    }
  }
}
