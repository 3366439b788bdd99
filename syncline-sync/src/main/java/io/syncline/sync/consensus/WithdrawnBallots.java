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
          writeNumbers(view.getChainLength() + 1, numbers);
          return true;
        });
  }

  /**
   * Takes over the ballots of {@code source}, the file that this one replaces in a restore. They
   * count once this chain has reached their position. Either file can be the newer one, and the
   * lower of two positions is already decided.
   */
  public void copyFrom(ControlStore source) {
    WithdrawnBallots other = new WithdrawnBallots(source);
    int position = other.readPosition();
    if (position > 0 && position >= readPosition()) {
      Set<Long> numbers = other.readNumbers(position);
      store.callInTransaction(
          view -> {
            writeNumbers(position, numbers);
            return true;
          });
    }
  }

  /** Keeps the stored numbers if they have the same {@code position}. */
  private void writeNumbers(int position, Set<Long> numbers) {
    Set<Long> union = readNumbers(position);
    union.addAll(numbers);
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(position);
    union.forEach(writer::writeVarint);
    store.writeLocalState(STATE_NAME, writer.toByteArray());
  }

  /** Returns 0 if no ballot was ever withdrawn. */
  private int readPosition() {
    ByteReader reader = new ByteReader(store.readLocalState(STATE_NAME));
    return reader.hasRemaining() ? reader.readInt("position") : 0;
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
