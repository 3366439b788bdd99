import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Runs one auto-commit batch of three payments, of which the third is invalid, and prints how many
 * entries the BatchUpdateException reports as successful.
 *
 * <p>Arguments: the URL, the insert, the third entry's amount, and optionally a statement to run
 * first.
 */
public class ResumeBatch {
  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      if (arguments.length > 3) {
        try (Statement statement = connection.createStatement()) {
          statement.execute(arguments[3]);
        }
      }
      try (PreparedStatement insert = connection.prepareStatement(arguments[1])) {
        long[] values = {1, 1, Long.parseLong(arguments[2])};
        for (int index = 0; index < values.length; index++) {
          insert.setString(1, "payment-" + index);
          insert.setLong(2, values[index]);
          insert.addBatch();
        }
        System.out.println("successful_count=" + insert.executeBatch().length);
      } catch (BatchUpdateException e) {
        System.out.println("successful_count=" + e.getUpdateCounts().length);
        System.out.println("error=" + e.getMessage());
      }
    }
  }
}
