package io.syncline.cli.admin;

import java.util.List;

/** One page of a table, counted from 0. */
record TablePage(int index) {
  private static final int ROW_COUNT = 50;

  static TablePage parsePage(QueryParameters parameters, String name) {
    return new TablePage((int) parameters.parseNumber(name, "0"));
  }

  /** Returns this page of {@code rows}, or the last one if there are fewer. */
  <T> List<T> selectRows(List<T> rows) {
    int startIndex = Math.min(index, Math.max(0, rows.size() - 1) / ROW_COUNT) * ROW_COUNT;
    return rows.subList(startIndex, Math.min(rows.size(), startIndex + ROW_COUNT));
  }
}
