package io.syncline.storage.salvage;

import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.clock.FleetStep;
import io.syncline.core.clock.MachineState;
import io.syncline.core.time.Uptime;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The first clock check that a site passed after it had deferred edits, with the evidence that the
 * check removed from data.db. It dates those edits, whenever the site takes them over.
 *
 * @param events the site's clock events, without sequences; the last one is the passed check
 */
public record DeferredClockCheck(List<ClockEvent> events, FleetStep fleetStep) {
  public static final String FILE_NAME = "clock-check";

  private static final int PHYSICAL_FLAG = 1;
  private static final int SYNCHRONIZED_FLAG = 2;
  private static final int CONFIRMED_FLAG = 4;

  public void writeContent(OutputStream stream) throws IOException {
    DataOutputStream output = new DataOutputStream(stream);
    output.writeLong(fleetStep.stepMillis());
    output.writeLong(fleetStep.endMillis());
    output.writeInt(events.size());
    for (ClockEvent event : events) {
      output.writeUTF(event.kind().name());
      output.writeLong(event.sample().wallMillis());
      output.writeLong(event.sample().uptime().originId());
      output.writeLong(event.sample().uptime().millis());
      output.writeLong(event.offsetMillis());
      output.writeLong(event.machine().sleepMillis());
      output.writeBoolean(event.machine().slewMillis().isPresent());
      if (event.machine().slewMillis().isPresent()) {
        output.writeLong(event.machine().slewMillis().getAsLong());
      }
      output.writeByte(
          (event.machine().isPhysical() ? PHYSICAL_FLAG : 0)
              | (event.machine().isSynchronized() ? SYNCHRONIZED_FLAG : 0)
              | (event.machine().isConfirmed() ? CONFIRMED_FLAG : 0));
    }
    output.flush();
  }

  static DeferredClockCheck readFile(Path file) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(Files.readAllBytes(file)));
    try {
      FleetStep fleetStep = new FleetStep(input.readLong(), input.readLong());
      List<ClockEvent> events = new ArrayList<>();
      for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
        events.add(
            new ClockEvent(
                0,
                ClockEvent.Kind.valueOf(input.readUTF()),
                new ClockSample(input.readLong(), new Uptime(input.readLong(), input.readLong())),
                input.readLong(),
                readMachineState(input)));
      }
      return new DeferredClockCheck(events, fleetStep);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(
          file + " is damaged; delete it to send the edits with the replaced file's clock readings",
          e);
    }
  }

  private static MachineState readMachineState(DataInputStream input) throws IOException {
    long sleepMillis = input.readLong();
    OptionalLong slewMillis =
        input.readBoolean() ? OptionalLong.of(input.readLong()) : OptionalLong.empty();
    int flags = input.readByte();
    return new MachineState(
        sleepMillis,
        slewMillis,
        (flags & PHYSICAL_FLAG) != 0,
        (flags & SYNCHRONIZED_FLAG) != 0,
        (flags & CONFIRMED_FLAG) != 0);
  }
}
