import io.syncline.jdbc.*;
import java.io.*;
import java.nio.file.Path;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;

/** Runs one driver or embedding call per input line (tab-separated), and prints one result line. */
public class EmbeddedApplication {
  static final Map<String, Connection> connections = new HashMap<>();
  static final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  static final Queue<ResultSet> openQueries = new ArrayDeque<>();
  static Syncline site;

  public static void main(String[] arguments) throws Exception {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      String result;
      try {
        result = String.valueOf(runCommand(arguments[0], line.split("\t", -1)));
      } catch (Exception e) {
        result = "ERROR " + e;
      }
      System.out.println(result.replace('\n', ' '));
    }
    System.exit(0);
  }

  static Object runCommand(String directory, String[] words) throws Exception {
    switch (words[0]) {
      case "open" -> {
        site =
            words.length > 1
                ? Syncline.open(Path.of(directory), Integer.parseInt(words[1]))
                : Syncline.open(Path.of(directory));
        site.addListener(
            new SiteListener() {
              @Override
              public void onChange(ChangeSet changes) {
                changes
                    .getTableNames()
                    .forEach(
                        table -> events.add("change " + table + " " + changes.findKeys(table)));
              }

              @Override
              public void onConflicts(long count) {
                events.add("conflicts " + count);
              }

              @Override
              public void onSyncComplete(io.syncline.sync.device.SyncResult result) {
                events.add("complete " + result.pullProblem());
              }

              @Override
              public void onSyncFailure(RuntimeException failure) {
                events.add("failure " + failure.getMessage());
              }
            });
      }
      case "closeSite" -> site.close();
      case "startSync" -> site.startSync();
      case "stopSync" -> site.stopSync();
      case "syncOnce" -> {
        return site.syncOnce().get(60, TimeUnit.SECONDS);
      }
      case "getStatus" -> {
        return site.getStatus();
      }
      case "listViolations" -> {
        return site.listViolations(10);
      }
      case "takeEvents" -> {
        List<String> taken = new ArrayList<>();
        events.drainTo(taken);
        return taken;
      }
      case "connect" ->
          connections.put(
              words[1], DriverManager.getConnection("jdbc:syncline:" + directory + words[2]));
      case "close" -> connections.remove(words[1]).close();
      case "execute" -> {
        try (Statement statement = connections.get(words[1]).createStatement()) {
          if (!statement.execute(words[2])) {
            return statement.getUpdateCount();
          }
          List<List<Object>> rows = new ArrayList<>();
          for (ResultSet result = statement.getResultSet(); result.next(); ) {
            List<Object> row = new ArrayList<>();
            for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
              row.add(result.getObject(index));
            }
            rows.add(row);
          }
          return rows;
        }
      }
      case "openQuery" -> {
        ResultSet rows = connections.get(words[1]).createStatement().executeQuery(words[2]);
        openQueries.add(rows);
        rows.next();
      }
      case "countUnreadRows" -> {
        int rowCount = 0;
        for (ResultSet rows = openQueries.remove(); rows.next(); ) {
          rowCount++;
        }
        return rowCount;
      }
      case "beginReadOnly" -> {
        Connection connection = connections.get(words[1]);
        connection.setTransactionIsolation(Integer.parseInt(words[2]));
        connection.setReadOnly(true);
        connection.setAutoCommit(false);
      }
      case "getGeneratedKey" -> {
        try (PreparedStatement insert =
            connections.get(words[1]).prepareStatement(words[2], new String[] {words[3]})) {
          insert.execute();
          ResultSet keys = insert.getGeneratedKeys();
          keys.next();
          return keys.getObject(1);
        }
      }
      default -> throw new IllegalArgumentException("unknown command=" + words[0]);
    }
    return "ok";
  }
}
