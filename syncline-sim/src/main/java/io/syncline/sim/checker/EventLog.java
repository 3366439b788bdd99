package io.syncline.sim.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A site's record: one JSON event per line, fsynced, outside the site's directory. Thread-safe. */
final class EventLog {
  static final ObjectMapper JSON = new ObjectMapper();

  private final Path file;

  EventLog(Path recordDirectory, String siteName) {
    file = recordDirectory.resolve(siteName + ".jsonl");
  }

  synchronized void appendEvent(Event event) throws IOException {
    try (FileOutputStream output = new FileOutputStream(file.toFile(), true)) {
      output.write((JSON.writeValueAsString(event) + "\n").getBytes(UTF_8));
      output.getFD().sync();
    }
  }

  /** Returns no events if the record does not exist. */
  synchronized List<Event> readEvents() {
    List<Event> events = new ArrayList<>();
    try {
      for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
        events.add(JSON.readValue(line, Event.class));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read event " + (events.size() + 1) + " of " + file, e);
    }
    return events;
  }
}
