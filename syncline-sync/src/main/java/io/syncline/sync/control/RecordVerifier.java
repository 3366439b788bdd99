package io.syncline.sync.control;

import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Text;
import io.syncline.sync.control.ControlProto.ChainEntry;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import io.syncline.sync.security.VerifyingKey;
import java.util.Optional;

/** Decides whether a record from a peer may enter the store. */
public final class RecordVerifier {
  private static final int MAX_ADDRESS_RECORD_BYTES = 512;

  private RecordVerifier() {}

  /** Checks the signer, and every field that {@link FleetView} will parse. */
  static void verifyRecord(ControlRecord record, FleetView view) {
    boolean isAddress = record.getKind() == RecordKind.ADDRESS;
    Optional<VerifyingKey> key =
        isAddress
            ? view.findDepotKey(record.getSubject())
            : Optional.of(view.getCredentials().authorityKey());
    if (key.isEmpty() || !record.isSignedBy(key.get())) {
      throw new TransportException(
          Reason.UNAUTHORIZED,
          Text.format(
              "refused control record %s of kind %s: it is not signed by %s",
              record.hash(),
              record.getKind(),
              isAddress ? "depot " + record.getSubject() : "this fleet's headquarters"));
    }
    if (isAddress) {
      checkAddress(record);
    }
  }

  /** Checks that a chain entry which the store lacks is the next one. */
  static void checkChainLink(ControlRecord record, FleetView view) {
    ChainEntry entry = record.body().getChainEntry();
    if (entry.getPosition() > view.getChainLength() + 1) {
      throw new MalformedDataException(
          Text.format(
              "received chain position=%d, expected position=%d",
              entry.getPosition(), view.getChainLength() + 1));
    }
    if (entry.getPosition() <= view.getChainLength()
        || !Hash.fromBytes(entry.getPreviousHash().toByteArray()).equals(view.getChainHash())) {
      throw createForkError(entry.getPosition());
    }
  }

  public static TransportException createForkError(int position) {
    return new TransportException(
        Reason.UNAUTHORIZED,
        Text.format(
            "the two sites hold different publications at or before chain position %d: a restored"
                + " headquarters published without reaching any site that had the later ones."
                + " Both keep their edits. Restore headquarters again, into a new directory, unless it has the"
                + " branch to keep, and join the other branch's sites anew. For each directory that you"
                + " replace, run 'syncline export OLD FILE --missing-from NEW' and apply the script",
            position));
  }

  private static void checkAddress(ControlRecord record) {
    int byteCount = record.signed().getSerializedSize();
    if (byteCount > MAX_ADDRESS_RECORD_BYTES) {
      throw new MalformedDataException(
          Text.format(
              "an address record has %d bytes, above the limit of %d",
              byteCount, MAX_ADDRESS_RECORD_BYTES));
    }
    Address.parse(record.body().getDepotAddress().getAddress());
  }
}
