import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Reads only the first row of getPrimaryKeys(), lets another connection commit, then reads and
 * writes. Argument: the JDBC URL.
 */
public class WriteAfterMetadata {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0]);
        Connection other = DriverManager.getConnection(arguments[0]);
        Statement statement = connection.createStatement()) {
      connection.getMetaData().getPrimaryKeys(null, null, "job").next();
      other.createStatement().executeUpdate("UPDATE job SET price = 6");
      try (ResultSet rows = statement.executeQuery("SELECT price FROM job")) {
        rows.next();
        System.out.println("price=" + rows.getLong(1));
      }
      try {
        System.out.println("update_count=" + statement.executeUpdate("UPDATE job SET price = 7"));
      } catch (SQLException e) {
        System.out.println("update_count=" + e.getMessage());
      }
    }
  }
}
