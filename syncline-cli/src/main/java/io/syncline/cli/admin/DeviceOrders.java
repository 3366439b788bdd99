package io.syncline.cli.admin;

import io.syncline.cli.report.FleetMember;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Keeps the orders in which recent requests listed the devices, so that the later pages of a table
 * neither repeat nor omit a device that has synced meanwhile. Thread-safe.
 */
final class DeviceOrders {
  private static final int MAX_ORDER_COUNT = 32;

  /** The least recently used first. */
  private final Map<String, Order> ordersById = new LinkedHashMap<>(MAX_ORDER_COUNT, 1, true);

  /** The matching sites of each filter, in order. */
  static final class Order {
    private final String id = UUID.randomUUID().toString();
    private final Map<String, int[]> siteIdsByFilter = new TreeMap<>();

    private Order(Map<String, List<FleetMember>> membersByFilter) {
      membersByFilter.forEach(
          (filter, members) ->
              siteIdsByFilter.put(
                  filter,
                  members.stream().mapToInt(member -> member.identity().siteId()).toArray()));
    }

    String getId() {
      return id;
    }

    Map<String, List<Integer>> listSiteIdsByFilter() {
      Map<String, List<Integer>> lists = new TreeMap<>();
      siteIdsByFilter.forEach(
          (filter, siteIds) -> lists.put(filter, Arrays.stream(siteIds).boxed().toList()));
      return lists;
    }
  }

  /** Returns the order {@code orderId}, or a new one from {@code selection} if it is not kept. */
  synchronized Order getOrder(String orderId, Supplier<Map<String, List<FleetMember>>> selection) {
    Order order = ordersById.get(orderId);
    if (order == null) {
      order = new Order(selection.get());
      ordersById.put(order.id, order);
      if (ordersById.size() > MAX_ORDER_COUNT) {
        ordersById.remove(ordersById.keySet().iterator().next());
      }
    }
    return order;
  }
}
