import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * Prints the result of {@code getPrimaryKeys} for the JDBC URL {@code args[0]} and the table {@code
 * args[1]}.
 */
public final class ReadPrimaryKeys {
  public static void main(String[] args) throws SQLException {
    try (Connection connection = DriverManager.getConnection(args[0]);
        ResultSet keys = connection.getMetaData().getPrimaryKeys(null, null, args[1])) {
      while (keys.next()) {
        System.out.println(
            keys.getString("COLUMN_NAME")
                + " "
                + keys.getInt("KEY_SEQ")
                + " "
                + keys.getString("PK_NAME"));
      }
    }
  }
}
