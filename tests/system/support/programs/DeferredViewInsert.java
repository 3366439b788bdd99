import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import org.sqlite.Function;

/** Arguments: the site directory, and the statement that starts the transaction. */
public class DeferredViewInsert {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0]);
        Statement statement = connection.createStatement()) {
      Function.create(
          connection,
          "format_note",
          new Function() {
            @Override
            protected void xFunc() throws SQLException {
              result(value_text(0));
            }
          });
      statement.execute("CREATE TABLE local_draft(note)");
      statement.execute(
          "CREATE VIEW local_notes AS SELECT format_note(note) AS note FROM local_draft");
      statement.execute(
          "CREATE TRIGGER local_insert INSTEAD OF INSERT ON local_notes"
              + " BEGIN INSERT INTO local_draft VALUES (NEW.note); END");
      statement.execute(arguments[1]);
      try (PreparedStatement insert =
          connection.prepareStatement(
              "INSERT INTO local_notes VALUES ('draft')", Statement.RETURN_GENERATED_KEYS)) {
        insert.executeUpdate();
        statement.execute("COMMIT");
        System.out.println("result=ok");
      } catch (SQLException e) {
        System.out.println("result=" + e.getMessage());
      }
    }
  }
}
