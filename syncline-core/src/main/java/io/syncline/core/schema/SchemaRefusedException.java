package io.syncline.core.schema;

import io.syncline.core.SynclineException;
import java.util.List;
import java.util.stream.Collectors;

/** A migration, adoption or repair that was refused. Nothing has changed. */
public final class SchemaRefusedException extends SynclineException {
  private static final long serialVersionUID = 1;
  private final transient List<ValidationError> obstacles;

  /** Creates the exception; {@code subject} names the file or operation. */
  public SchemaRefusedException(String subject, List<ValidationError> obstacles) {
    super(
        obstacles.stream()
            .map(obstacle -> "\n  " + obstacle)
            .collect(Collectors.joining("", subject + " is refused:", "")));
    this.obstacles = List.copyOf(obstacles);
  }

  public List<ValidationError> getObstacles() {
    return obstacles;
  }
}
