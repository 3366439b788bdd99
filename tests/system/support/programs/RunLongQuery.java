import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Runs one query with auto-commit off until the process is killed. Arguments: the URL, the query,
 * and whether to call setReadOnly(true).
 */
public class RunLongQuery {
  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0]);
        Statement statement = connection.createStatement()) {
      connection.setReadOnly(Boolean.parseBoolean(arguments[2]));
      connection.setAutoCommit(false);
      System.out.println("started");
      try (ResultSet rows = statement.executeQuery(arguments[1])) {
        while (rows.next()) {
          rows.getObject(1);
        }
      }
      connection.commit();
    }
  }
}
