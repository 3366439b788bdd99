import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Scanner;

/**
 * Arguments: the site directory and an insert with one parameter. Prepares it once, runs it for
 * each input line, and prints the update count or the error.
 */
public class RepeatInsert {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0]);
        PreparedStatement insert = connection.prepareStatement(arguments[1])) {
      for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
        try {
          insert.setString(1, input.nextLine());
          System.out.println(insert.executeUpdate());
        } catch (SQLException failure) {
          System.out.println(failure.getMessage());
        }
      }
    }
  }
}
