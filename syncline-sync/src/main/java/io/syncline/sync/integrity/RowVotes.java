package io.syncline.sync.integrity;

import io.syncline.storage.integrity.RowReference;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A depot's record of which sites have which contents of the rows that some site disputes. Confined
 * to one worker.
 */
final class RowVotes {
  static final int MAX_ROW_COUNT = 10_000;
  static final long MAX_KEY_BYTES = 32 << 20;

  private final Map<RowReference, Tally> tallies = new LinkedHashMap<>();
  private long keyByteCount;

  /** The votes that were cast while the depot had the contents {@code depotHash}. */
  private record Tally(long depotHash, Map<SiteIdentity, Long> hashesBySite) {}

  /**
   * Records that {@code site} has {@code siteHash}. An agreement is recorded only for a disputed
   * row.
   */
  void recordVote(RowReference row, long depotHash, SiteIdentity site, long siteHash) {
    Tally tally = removeTally(row);
    if (tally == null || tally.depotHash() != depotHash) {
      tally = new Tally(depotHash, new LinkedHashMap<>());
    }
    tally.hashesBySite().put(site, siteHash);
    if (tally.hashesBySite().values().stream().anyMatch(hash -> hash != depotHash)) {
      tallies.put(row, tally);
      keyByteCount += row.key().getBytes().length;
    }
    while (tallies.size() > MAX_ROW_COUNT || (keyByteCount > MAX_KEY_BYTES && tallies.size() > 1)) {
      removeTally(tallies.keySet().iterator().next());
    }
  }

  private @Nullable Tally removeTally(RowReference row) {
    Tally tally = tallies.remove(row);
    if (tally != null) {
      keyByteCount -= row.key().getBytes().length;
    }
    return tally;
  }

  /** Returns the other sites that have {@code contentHash}. */
  List<SiteIdentity> listVoters(RowReference row, long contentHash) {
    return Stream.ofNullable(tallies.get(row))
        .flatMap(tally -> tally.hashesBySite().entrySet().stream())
        .filter(vote -> vote.getValue() == contentHash)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns whether a majority of {@code voters} may replace a row clock. Sites that joined from a
   * damaged depot are no independent copies.
   */
  static boolean includesHeadquarters(List<SiteIdentity> voters) {
    return voters.stream().anyMatch(voter -> voter.role() == Role.HEADQUARTERS);
  }

  /** Returns the disputed rows on which {@code site} has not voted. */
  Stream<RowReference> streamOpenRows(SiteIdentity site) {
    return tallies.entrySet().stream()
        .filter(entry -> !entry.getValue().hashesBySite().containsKey(site))
        .map(Map.Entry::getKey);
  }
}
