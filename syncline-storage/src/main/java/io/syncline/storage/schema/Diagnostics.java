package io.syncline.storage.schema;

import io.syncline.core.schema.ValidationError;
import io.syncline.pages.sqlite.StorageException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Collects what planning finds: obstacles, changes, and notes for application developers. */
public final class Diagnostics {
  private final Set<ValidationError> obstacles = new LinkedHashSet<>();
  private final List<String> changes = new ArrayList<>();
  private final Set<String> notes = new LinkedHashSet<>();
  private final Set<String> warnings = new LinkedHashSet<>();
  private final List<LineEffect> lineEffects = new ArrayList<>();
  private String location = "";

  private record LineEffect(int firstLine, int lastLine, String effect) {
    String describeEffect() {
      return (firstLine == lastLine ? "line " + firstLine : "lines " + firstLine + "-" + lastLine)
          + ": "
          + effect;
    }
  }

  /** Returns SQLite's own message, without the file name and the driver's decoration. */
  public static String describeError(StorageException error) {
    String message = String.valueOf(error.getMessage());
    int start = message.indexOf('(', Math.max(0, message.indexOf("[SQLITE_")));
    return start >= 0 && message.endsWith(")")
        ? message.substring(start + 1, message.length() - 1)
        : message;
  }

  /** Sets the line or object to which later obstacles are attributed. */
  public void setLocation(String location) {
    this.location = location;
  }

  public String getLocation() {
    return location;
  }

  public void addObstacle(String problem, String fix) {
    obstacles.add(new ValidationError(location, problem, fix));
  }

  public void addObstacles(List<ValidationError> moreObstacles) {
    obstacles.addAll(moreObstacles);
  }

  public void addChange(String change) {
    changes.add(change);
  }

  public void addNote(String note) {
    notes.add(note);
  }

  /** Adds a note on behaviour that differs from plain SQLite's. */
  public void addWarning(String warning) {
    warnings.add(warning);
    notes.add(warning);
  }

  /** Records how the statement at {@code line} runs. Consecutive equal effects share one entry. */
  public void addLineEffect(int line, String effect) {
    lineEffects.add(new LineEffect(line, line, effect));
  }

  /** Corrects an effect at {@code line} that later statements have changed. */
  public void replaceLineEffect(int line, String effect, String newEffect) {
    Collections.replaceAll(
        lineEffects, new LineEffect(line, line, effect), new LineEffect(line, line, newEffect));
  }

  /** Corrects {@code effect} at every line. */
  public void replaceEffect(String effect, String newEffect) {
    lineEffects.replaceAll(
        line ->
            line.effect().equals(effect)
                ? new LineEffect(line.firstLine(), line.lastLine(), newEffect)
                : line);
  }

  private List<LineEffect> mergeLineEffects() {
    List<LineEffect> merged = new ArrayList<>();
    for (LineEffect next : lineEffects) {
      int lastIndex = merged.size() - 1;
      boolean isRepeated = lastIndex >= 0 && merged.get(lastIndex).effect().equals(next.effect());
      merged.add(
          isRepeated
              ? new LineEffect(merged.remove(lastIndex).firstLine(), next.lastLine(), next.effect())
              : next);
    }
    return merged;
  }

  public List<String> getWarnings() {
    return List.copyOf(warnings);
  }

  public boolean hasObstacles() {
    return !obstacles.isEmpty();
  }

  public List<ValidationError> getObstacles() {
    return List.copyOf(obstacles);
  }

  public List<String> getChanges() {
    return Stream.concat(
            changes.stream(), mergeLineEffects().stream().map(LineEffect::describeEffect))
        .toList();
  }

  public List<String> getNotes() {
    return List.copyOf(notes);
  }
}
