import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.Scanner;

/**
 * Arguments: the site directory and an insert with one parameter. Prepares it once, runs it for
 * each input line, and prints the generated key.
 */
public class RepeatKeyedInsert {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0]);
        PreparedStatement insert = connection.prepareStatement(arguments[1])) {
      for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
        insert.setString(1, input.nextLine());
        insert.executeUpdate();
        ResultSet keys = insert.getGeneratedKeys();
        System.out.println(keys.next() ? keys.getString(1) : "none");
      }
    }
  }
}
