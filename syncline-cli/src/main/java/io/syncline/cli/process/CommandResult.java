package io.syncline.cli.process;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.util.List;

/** The outcome of a {@code syncline} command that has exited. */
public record CommandResult(
    List<String> arguments, int exitCode, String standardOutput, String standardError) {

  /** Returns this result, or fails with the command's output if it had another exit code. */
  public CommandResult checkExitCode(int expectedExitCode) {
    if (exitCode != expectedExitCode) {
      throw new SynclineException(
          Text.format(
              "'syncline %s' exited with code %d, expected %d:%n%s%s",
              String.join(" ", arguments),
              exitCode,
              expectedExitCode,
              standardOutput,
              standardError));
    }
    return this;
  }

  /** Parses the standard output of a command that ran with {@code --json}. */
  public JsonNode parseJson() {
    try {
      return new ObjectMapper().readTree(standardOutput);
    } catch (JsonProcessingException exception) {
      throw new SynclineException("the output is not JSON: " + standardOutput, exception);
    }
  }
}
