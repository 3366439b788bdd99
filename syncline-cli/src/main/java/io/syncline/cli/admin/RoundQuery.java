package io.syncline.cli.admin;

import io.syncline.core.util.Text;
import java.util.OptionalLong;

/**
 * The rounds that the page shows.
 *
 * @param fromMillis the earliest start of a round; by default a day before {@code toMillis}
 * @param toMillis the exclusive limit of a round's start; by default the present
 * @param searchText a lower-case part of the name of a round's device or depot
 * @param listsAllRounds false for only the slowest round of each device
 * @param orderId the {@code order_id} of earlier sync times whose order continues, or empty
 */
record RoundQuery(
    OptionalLong fromMillis,
    OptionalLong toMillis,
    String searchText,
    boolean listsAllRounds,
    String orderId,
    TablePage page) {

  static RoundQuery parseQuery(QueryParameters parameters) {
    String rounds = parameters.getText("rounds", "slowest");
    if (!rounds.equals("slowest") && !rounds.equals("all")) {
      throw new IllegalArgumentException(Text.format("rounds=%s must be slowest or all", rounds));
    }
    return new RoundQuery(
        parameters.parseEpochMillis("from"),
        parameters.parseEpochMillis("to"),
        parameters.getSearchText("round_search"),
        rounds.equals("all"),
        parameters.getText("round_order_id", ""),
        TablePage.parsePage(parameters, "round_page"));
  }
}
