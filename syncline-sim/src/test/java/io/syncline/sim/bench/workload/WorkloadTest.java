package io.syncline.sim.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
  @TempDir Path directory;

  @Test
  void generatesTheSameEditsForTheSameSeedOnly() {
    Workload workload = createWorkload(Profile.REFERENCE, 1);
    Author author = workload.createAuthor(7, 3, 500);

    assertThat(workload.generateEdits(author))
        .hasSize(500)
        .isEqualTo(createWorkload(Profile.REFERENCE, 1).generateEdits(author))
        .isNotEqualTo(createWorkload(Profile.REFERENCE, 2).generateEdits(author));
  }

  @ParameterizedTest
  @EnumSource
  void sqlOfOneSiteProducesTheExpectedContents(Profile profile) throws SQLException {
    Workload workload = createWorkload(profile, 1);
    Author author = workload.createAuthor(7, 1, 2000);
    Path file = writeBase(workload);

    try (SqlClient client = SqlClient.open(file, "synchronous=OFF")) {
      for (Edit edit : workload.generateEdits(author)) {
        assertThat(client.execute(RowStatement.of(edit))).isOne();
      }
    }

    ExpectedContents expected = ExpectedContents.of(workload, List.of(author));
    assertThat(new ContentsChecker(expected, 1).findDifferences(file)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void baselineProducesTheExpectedContents(Profile profile) throws SQLException {
    Workload workload = createWorkload(profile, 1);
    List<Author> authors =
        IntStream.rangeClosed(1, 4).mapToObj(id -> workload.createAuthor(id, id, 500)).toList();
    ExpectedContents after = ExpectedContents.of(workload, authors);
    Path file = writeBase(workload);

    new Baseline(ExpectedContents.of(workload, List.of()), 1, after, 4).applyChanges(file, true);

    assertThat(new ContentsChecker(after, 4).findDifferences(file)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE invoice SET quantity = quantity + 1 WHERE id = 3",
        "UPDATE invoice SET title = CAST(title AS BLOB) WHERE id = 3",
        "DELETE FROM invoice WHERE id = 3",
        "INSERT INTO invoice (id) VALUES (-1)",
        "ALTER TABLE invoice RENAME COLUMN title TO subject"
      })
  void checkerReportsADifference(String sql) throws SQLException {
    Workload workload = createWorkload(Profile.REFERENCE, 1);
    Path file = writeBase(workload);
    try (SqlClient client = SqlClient.open(file)) {
      client.execute(sql);
    }

    ContentsChecker checker = new ContentsChecker(ExpectedContents.of(workload, List.of()), 1);

    assertThat(checker.findDifferences(file)).singleElement().asString().startsWith("invoice: ");
  }

  private static Workload createWorkload(Profile profile, long seed) {
    return Workload.create(profile, 0.0002, seed, 1_790_000_000_000L);
  }

  private Path writeBase(Workload workload) throws SQLException {
    Path file = directory.resolve("base.db");
    BaseDatabase.writeDatabase(workload, file, BaseDatabase.DEFAULT_PAGE_SIZE);
    return file;
  }
}
