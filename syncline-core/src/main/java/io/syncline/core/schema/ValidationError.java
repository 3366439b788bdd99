package io.syncline.core.schema;

/**
 * A reason why a schema cannot be replicated as it is.
 *
 * @param object the schema object or the line of a migration file
 */
public record ValidationError(String object, String problem, String fix) {
  @Override
  public String toString() {
    return object + ": " + problem + ". Fix: " + fix + ".";
  }
}
