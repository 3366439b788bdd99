package io.syncline.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WindowsArgumentsTest {
  @Test
  void splitsLikeTheCRuntime() {
    assertThat(
            WindowsArguments.splitCommandLine(
                " sql C:\\site\\  \"SELECT 'Łódź 東京', \"\"a\"\", \\\"b\\\"\" \"\" \"c d\\\\\""))
        .containsExactly("sql", "C:\\site\\", "SELECT 'Łódź 東京', \"a\", \"b\"", "", "c d\\");
  }
}
