package com.example.workorders;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** The application's SQL. It is ordinary JDBC; keys are 64-bit. */
final class WorkOrders {
  record Summary(long id, String state, long minutes, String title) {}

  private final Connection connection;

  WorkOrders(Connection connection) {
    this.connection = connection;
  }

  long addOrder(String title) throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO work_order(title) VALUES(?)", Statement.RETURN_GENERATED_KEYS)) {
      insert.setString(1, title);
      insert.executeUpdate();
      try (ResultSet keys = insert.getGeneratedKeys()) {
        keys.next();
        return keys.getLong(1);
      }
    }
  }

  void logTime(long orderId, int minutes) throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO time_entry(work_order_id, minutes) VALUES(?, ?)")) {
      insert.setLong(1, orderId);
      insert.setInt(2, minutes);
      insert.executeUpdate();
    }
  }

  /** Sets only the column that changes, so a concurrent edit of the title survives. */
  void closeOrder(long orderId) throws SQLException {
    try (PreparedStatement update =
        connection.prepareStatement("UPDATE work_order SET state = 'done' WHERE id = ?")) {
      update.setLong(1, orderId);
      if (update.executeUpdate() == 0) {
        throw new SQLException("no work order has id=" + orderId);
      }
    }
  }

  List<Summary> listOrders() throws SQLException {
    List<Summary> orders = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT id, state, minutes, title FROM work_order_summary ORDER BY id")) {
      while (rows.next()) {
        orders.add(
            new Summary(rows.getLong(1), rows.getString(2), rows.getLong(3), rows.getString(4)));
      }
    }
    return orders;
  }
}
