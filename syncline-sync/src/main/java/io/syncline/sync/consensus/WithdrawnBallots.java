package io.syncline.sync.consensus;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.sync.control.ControlStore;
import java.util.HashSet;
import java.util.Set;

/**
 * The ballots of failed operations at the next chain position, whose entries no site will decide.
 *
 * <p>Only a ballot's proposer stores its decision, and these have ended without one. Their first
 * phase showed that no lower ballot was decided. So if the highest accepted ballot of a quorum is
 * one of them, a proposer may choose any entry. Every method blocks.
 */
public final class WithdrawnBallots {
  /** The value is the position and then the numbers, as varints. */
  private static final String STATE_NAME = "withdrawn_ballots";

  private final ControlStore store;

  public WithdrawnBallots(ControlStore store) {
    this.store = store;
  }

  public boolean containsNumber(long number) {
    return readNumbers(store.refreshView().getChainLength() + 1).contains(number);
  }

  public void addNumbers(Set<Long> numbers) {
    store.callInTransaction(
        view -> {
          int position = view.getChainLength() + 1;
          ByteWriter writer = new ByteWriter();
          writer.writeVarint(position);
          readNumbers(position).forEach(writer::writeVarint);
          numbers.forEach(writer::writeVarint);
          store.writeLocalState(STATE_NAME, writer.toByteArray());
          return true;
        });
  }

  /**
   * Takes over the ballots of {@code source}, the file that this one replaces in a restore. They
   * count once this chain has reached their position.
   */
  public void copyFrom(ControlStore source) {
    byte[] state = source.readLocalState(STATE_NAME);
    if (state.length > 0) {
      store.callInTransaction(
          view -> {
            store.writeLocalState(STATE_NAME, state);
            return true;
          });
    }
  }

  private Set<Long> readNumbers(int position) {
    ByteReader reader = new ByteReader(store.readLocalState(STATE_NAME));
    Set<Long> numbers = new HashSet<>();
    if (reader.hasRemaining() && reader.readVarint() == position) {
      while (reader.hasRemaining()) {
        numbers.add(reader.readVarint());
      }
    }
    return numbers;
  }
}
