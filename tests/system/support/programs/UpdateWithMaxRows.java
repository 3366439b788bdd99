import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;

/** Arguments: the site directory and maxRows. Updates every row of job and prints the count. */
public class UpdateWithMaxRows {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0]);
        Statement statement = connection.createStatement()) {
      statement.setMaxRows(Integer.parseInt(arguments[1]));
      int updateCount = statement.executeUpdate("UPDATE job SET state = 'done' RETURNING id");
      System.out.println("update_count=" + updateCount);
    }
  }
}
