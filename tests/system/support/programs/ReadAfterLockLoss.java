import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Arguments: the site directory, and a file of it to read while a query is open. */
public class ReadAfterLockLoss {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0])) {
      ResultSet rows = connection.createStatement().executeQuery("SELECT balance FROM account");
      rows.next();
      long totalBalance = rows.getLong(1);
      Files.readAllBytes(Path.of(arguments[0], arguments[1]));
      System.out.println("ready");
      System.in.read();
      while (rows.next()) {
        totalBalance += rows.getLong(1);
      }
      System.out.println(totalBalance);
    } catch (SQLException e) {
      System.out.println("ERROR " + e);
    }
  }
}
