import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.syncline.jdbc.ChangeSet;
import io.syncline.jdbc.SiteListener;
import io.syncline.jdbc.Syncline;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs the requests of jdbc_connection.py, one JSON line each, on the site directory args[0]. */
public final class JdbcBridge implements SiteListener {
  private static final int SYNC_TIMEOUT_SECONDS = 5;

  private final BlockingQueue<Map<String, Object>> notifications = new LinkedBlockingQueue<>();
  private final Path directory;
  private Connection connection;
  private Syncline site;

  private JdbcBridge(Path directory) {
    this.directory = directory;
  }

  public static void main(String[] args) throws Exception {
    JdbcBridge bridge = new JdbcBridge(Path.of(args[0]));
    ObjectMapper mapper = new ObjectMapper();
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      Map<String, Object> reply;
      try {
        reply = bridge.handleRequest(mapper.readTree(line));
      } catch (SQLException e) {
        reply = Map.of("error", e.toString(), "code", e.getErrorCode());
      } catch (RuntimeException e) {
        e.printStackTrace();
        reply = Map.of("error", e.toString(), "code", 0);
      }
      System.out.write(mapper.writeValueAsBytes(reply));
      System.out.println();
    }
    bridge.closeConnection();
    bridge.closeSite();
  }

  @Override
  public void onChange(ChangeSet changes) {
    for (String table : changes.getTableNames()) {
      notifications.add(
          changes
              .findKeys(table)
              .map(keys -> keys.stream().map(JdbcBridge::encodeRow).toList())
              .map(keys -> Map.<String, Object>of("table", table, "keys", keys))
              .orElse(Map.of("table", table)));
    }
  }

  private Map<String, Object> handleRequest(JsonNode request) throws Exception {
    switch (request.get("operation").asText()) {
      case "execute" -> {
        return executeSql(request.get("sql").asText(), request.get("parameters"));
      }
      case "sync_once" -> {
        try {
          var result = getSite().syncOnce().get(SYNC_TIMEOUT_SECONDS, TimeUnit.SECONDS);
          return Map.of("result", result.toString());
        } catch (ExecutionException | TimeoutException e) {
          return Map.of("failure", e.toString());
        }
      }
      case "take_notifications" -> {
        List<Map<String, Object>> taken = new ArrayList<>();
        notifications.drainTo(taken);
        return Map.of("notifications", taken);
      }
      case "start_sync" -> getSite().startSync();
      case "stop_sync" -> getSite().stopSync();
      case "inspect_site" -> {
        getSite().getStatus();
        getSite().listViolations(Integer.MAX_VALUE);
      }
      case "close_connection" -> closeConnection();
      default -> throw new IllegalArgumentException("unknown operation in request " + request);
    }
    return Map.of();
  }

  private Map<String, Object> executeSql(String sql, JsonNode parameters) throws SQLException {
    if (connection == null) {
      connection = DriverManager.getConnection("jdbc:syncline:" + directory + "?busyTimeout=90000");
    }
    if (sql.startsWith("BEGIN")) {
      connection.setReadOnly(sql.equals("BEGIN"));
      connection.setAutoCommit(false);
      return Map.of();
    }
    if (sql.equals("COMMIT")) {
      connection.commit();
      return Map.of();
    }
    if (sql.equals("ROLLBACK")) {
      connection.rollback();
      return Map.of();
    }
    boolean isInsert = sql.startsWith("INSERT") || sql.startsWith("REPLACE");
    int keyOption = isInsert ? Statement.RETURN_GENERATED_KEYS : Statement.NO_GENERATED_KEYS;
    try (PreparedStatement statement = connection.prepareStatement(sql, keyOption)) {
      for (int index = 0; index < parameters.size(); index++) {
        statement.setObject(index + 1, decodeValue(parameters.get(index).asText()));
      }
      if (sql.startsWith("SELECT")) {
        return Map.of("rows", readRows(statement.executeQuery()));
      }
      int rowCount = statement.executeUpdate();
      List<List<String>> keys = isInsert ? readRows(statement.getGeneratedKeys()) : List.of();
      return Map.of("row_count", rowCount, "keys", keys);
    }
  }

  private Syncline getSite() {
    if (site == null) {
      site = Syncline.open(directory);
      site.addListener(this);
    }
    return site;
  }

  private void closeSite() {
    if (site != null) {
      site.close();
      site = null;
    }
  }

  private void closeConnection() throws SQLException {
    try (Connection closed = connection) {
      connection = null;
    }
  }

  private static List<List<String>> readRows(ResultSet result) throws SQLException {
    try (result) {
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
          row.add(result.getObject(index));
        }
        rows.add(encodeRow(row));
      }
      return rows;
    }
  }

  private static List<String> encodeRow(List<Object> row) {
    return row.stream().map(JdbcBridge::encodeValue).toList();
  }

  private static String encodeValue(Object value) {
    if (value instanceof Double real) {
      return "r:" + Double.toHexString(real);
    }
    if (value instanceof byte[] blob) {
      return "b:" + HexFormat.of().formatHex(blob);
    }
    return value == null ? "n:" : (value instanceof String ? "t:" : "i:") + value;
  }

  private static Object decodeValue(String text) {
    String body = text.substring(2);
    return switch (text.charAt(0)) {
      case 'i' -> Long.valueOf(body);
      case 'r' -> Double.valueOf(body);
      case 'b' -> HexFormat.of().parseHex(body);
      case 't' -> body;
      default -> null;
    };
  }
}
