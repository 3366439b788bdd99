package io.syncline.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class JsonFormatTest {
  @Test
  void leavesFlushToCaller() throws IOException {
    StringWriter pipe = new StringWriter();
    try (BufferedWriter output = new BufferedWriter(pipe)) {
      JsonFormat.writeJson(new Report().addField("row_count", 2), output);

      assertThat(pipe.toString()).isEmpty();
    }
    assertThat(pipe).hasToString("{\"row_count\":2}");
  }
}
