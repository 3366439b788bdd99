import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Arguments: the site directory, and whether to close each ResultSet. Prints the value that each
 * transaction reads.
 */
public class ReadOnlySnapshot {
  public static void main(String[] arguments) throws Exception {
    String url = "jdbc:syncline:" + arguments[0];
    List<Integer> values = new ArrayList<>();
    try (Connection writer = DriverManager.getConnection(url);
        Connection reader = DriverManager.getConnection(url)) {
      reader.setReadOnly(true);
      reader.setAutoCommit(false);
      PreparedStatement query = reader.prepareStatement("SELECT balance FROM account ORDER BY id");
      for (int balance = 1; balance <= 3; balance++) {
        writer.createStatement().executeUpdate("UPDATE account SET balance = " + balance);
        ResultSet rows = query.executeQuery();
        rows.next();
        values.add(rows.getInt(1));
        if (Boolean.parseBoolean(arguments[1])) {
          rows.close();
        }
        reader.commit();
      }
    }
    System.out.println("values=" + values);
  }
}
