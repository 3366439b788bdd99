package io.syncline.cli.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnrollmentCsvTest {
  private static final Address DEFAULT_DEPOT = new Address("default", 7400);
  private static final List<EnrollmentRow> EXPECTED_ROWS =
      List.of(
          new EnrollmentRow("zoë", Role.DEVICE, List.of(new Address("a", 1), new Address("b", 2))),
          new EnrollmentRow("007", Role.DEPOT, List.of(DEFAULT_DEPOT)));

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,role,depot\nzoë,device,a:1 b:2\n007,depot,\n",
        "\uFEFFName;Role;Depots\r\nzoë;;a:1,b:2\r\n;;\r\n007;DEPOT;",
        "Laptops, 2027\n\nowner\tdepot\tname\trole\nZ\ta:1 b:2\tzoë\n\t\t007\tdepot\n",
        "\"name\", \"role\", depot, depot\n zoe\u0308\u00a0, device, a:1, b:2\n\"007\", depot,,,\n"
      })
  void readsFilesAsSpreadsheetsSaveThem(String text) throws IOException {
    assertThat(readRows(text.getBytes(UTF_8))).isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void readsUtf16WithByteOrderMark() throws IOException {
    byte[] content = "name\trole\tdepot\nzoë\t\ta:1 b:2\n007\tdepot\t\n".getBytes(UTF_16);
    assertThat(readRows(content)).isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void reportsEveryInvalidRow() {
    String text = "name,role,depot\nok,,\n../x,,\nb,admin,\nOK,,\nc,,a:1,b:2\nd,,host\n";
    assertThatThrownBy(() -> readRows(text.getBytes(UTF_8)))
        .hasMessageContainingAll(
            "5 invalid rows",
            "row 3: invalid site name",
            "row 4: invalid role",
            "row 5: the name OK is repeated",
            "row 6: 4 cells under 3 columns",
            "row 7: invalid address");
  }

  @Test
  void refusesLegacyEncodingAndMissingHeader() {
    assertThatThrownBy(() -> readRows("name\nzoë\n".getBytes(ISO_8859_1)))
        .hasMessageContaining("not UTF-8");
    assertThatThrownBy(() -> readRows("a,device\n".getBytes(UTF_8)))
        .hasMessageContaining("header name,role,depot");
  }

  private List<EnrollmentRow> readRows(byte[] content) throws IOException {
    Path file = Files.write(directory.resolve("sites.csv"), content);
    return new EnrollmentCsv(Role.DEVICE, List.of(DEFAULT_DEPOT)).readRows(file);
  }
}
