import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Arguments: the site directory, and whether to pass RETURN_GENERATED_KEYS. */
public class ReadGeneratedKeys {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0])) {
      boolean hasFlag = Boolean.parseBoolean(arguments[1]);
      String upsert =
          "INSERT INTO job VALUES (%d, 'done') ON CONFLICT(id) DO UPDATE SET state = 'done'";
      System.out.println("insert=" + insertRow(connection, upsert.formatted(2), hasFlag));
      System.out.println("upsert=" + insertRow(connection, upsert.formatted(1), hasFlag));
      System.out.println(
          "text_key=" + insertRow(connection, "INSERT INTO part VALUES ('P-1')", hasFlag));
    }
  }

  private static List<Object> insertRow(Connection connection, String sql, boolean hasFlag)
      throws SQLException {
    List<Object> keys = new ArrayList<>();
    try (PreparedStatement statement =
        hasFlag
            ? connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)
            : connection.prepareStatement(sql)) {
      statement.executeUpdate();
      for (ResultSet rows = statement.getGeneratedKeys(); rows.next(); ) {
        keys.add(rows.getObject(1));
      }
    }
    return keys;
  }
}
