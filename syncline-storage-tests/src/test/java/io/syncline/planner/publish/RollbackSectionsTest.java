package io.syncline.planner.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackSectionsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-- +goose Down",
        "--+GOOSE down",
        "-- migrate:down transaction:false",
        "  -- +migrate Down notransaction",
        "-- //@UNDO",
        "-- !Downs",
        "---- create above / drop below ----",
        "-- Down Migration",
        "-- Down "
      })
  void refusesMarkerOnlyInCommentBeforeSql(String marker) throws IOException {
    for (String lineEnding : List.of("\n", "\r\n", "\r")) {
      for (String prefix : List.of("", "\uFEFF")) {
        MigrationFile file =
            writeFile(
                prefix
                    + String.join(
                        lineEnding, "ALTER TABLE t ADD c;", "", marker, "ALTER TABLE t DROP c;"));
        assertThatThrownBy(file::readUnpublishedSql)
            .hasMessageContainingAll("line 3", "rollback section");
      }
    }
    for (String sql :
        List.of(
            "DROP TABLE t;\n" + marker + "\n",
            "UPDATE t SET c = '\n" + marker + "\n';",
            "-- down payments\nDROP TABLE t;")) {
      assertThat(writeFile(sql).readUnpublishedSql()).isEqualTo(sql);
    }
  }

  private MigrationFile writeFile(String sql) throws IOException {
    return new MigrationFile(
        2, "change", Files.writeString(directory.resolve("V2__change.sql"), sql));
  }
}
