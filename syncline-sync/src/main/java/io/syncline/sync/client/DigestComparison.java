package io.syncline.sync.client;

import io.syncline.sync.protocol.wire.DigestReply;
import io.syncline.sync.protocol.wire.TableHash;
import io.syncline.sync.runtime.PeerText;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A site's tables against a depot's.
 *
 * @param differingTables the names of the tables whose contents differ or that only one side has
 */
public record DigestComparison(
    String depotName,
    Verdict verdict,
    int schemaVersion,
    int depotSchemaVersion,
    List<String> differingTables) {
  /** What a comparison shows. */
  public enum Verdict {
    EQUAL,
    /** The tables differ, and so do the changes that the two sites have applied. */
    LAGGING,
    /** The tables differ although the two sites have applied the same changes. */
    DIVERGED
  }

  static DigestComparison compareDigests(String depotName, DigestReply own, DigestReply depot) {
    Set<TableHash> ownTables = new HashSet<>(own.getTablesList());
    Set<TableHash> depotTables = new HashSet<>(depot.getTablesList());
    List<String> differingTables =
        Stream.concat(ownTables.stream(), depotTables.stream())
            .filter(table -> !ownTables.contains(table) || !depotTables.contains(table))
            .map(table -> PeerText.sanitizeText(table.getName()))
            .distinct()
            .sorted()
            .toList();
    boolean isSameVersion = own.getSchemaVersion() == depot.getSchemaVersion();
    boolean isSameHistory =
        isSameVersion
            && own.getIsSettled()
            && depot.getIsSettled()
            && own.getApplied().equals(depot.getApplied());
    Verdict verdict =
        isSameVersion && differingTables.isEmpty()
            ? Verdict.EQUAL
            : isSameHistory ? Verdict.DIVERGED : Verdict.LAGGING;
    return new DigestComparison(
        depotName, verdict, own.getSchemaVersion(), depot.getSchemaVersion(), differingTables);
  }
}
