package io.syncline.cli.admin;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Keeps the orders in which recent requests listed the rows of a table, so that its later pages
 * neither repeat nor omit a row whose device has synced meanwhile. Thread-safe.
 */
final class RowOrders {
  private static final int MAX_ORDER_COUNT = 32;

  /** The least recently used first. */
  private final Map<String, Order> ordersById = new LinkedHashMap<>(MAX_ORDER_COUNT, 1, true);

  /**
   * The rows of one page.
   *
   * @param positionCount the positions of all pages, including those of rows that no longer match
   */
  record Page<T>(List<T> rows, int positionCount) {}

  /** The keys of the rows that have matched each filter, in the order of their first request. */
  static final class Order {
    private final String id = UUID.randomUUID().toString();
    private final Map<String, long[]> keysByFilter = new HashMap<>();

    String getId() {
      return id;
    }

    /** A row of {@code matches} that is new gets the last position. Other rows keep theirs. */
    synchronized <T> Page<T> selectPage(
        String filter, List<T> matches, ToLongFunction<T> keyFunction, TablePage page) {
      Map<Long, T> rowsByKey = new HashMap<>();
      matches.forEach(row -> rowsByKey.put(keyFunction.applyAsLong(row), row));
      List<Long> keys =
          LongStream.concat(
                  LongStream.of(keysByFilter.getOrDefault(filter, new long[0])),
                  matches.stream().mapToLong(keyFunction))
              .boxed()
              .distinct()
              .toList();
      keysByFilter.put(filter, keys.stream().mapToLong(Long::longValue).toArray());
      return new Page<>(
          page.selectRows(keys).stream()
              .flatMap(key -> Stream.ofNullable(rowsByKey.get(key)))
              .toList(),
          keys.size());
    }
  }

  /** Returns the order {@code orderId}, or a new one if it is not kept. */
  synchronized Order getOrder(String orderId) {
    Order order = Objects.requireNonNullElseGet(ordersById.get(orderId), Order::new);
    ordersById.put(order.id, order);
    if (ordersById.size() > MAX_ORDER_COUNT) {
      ordersById.remove(ordersById.keySet().iterator().next());
    }
    return order;
  }
}
