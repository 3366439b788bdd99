package io.syncline.cli.input;

import io.syncline.cli.output.TextFormat;
import io.syncline.core.SynclineException;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * Reads the sites of a bulk enrollment. The header is the first row with a cell {@code name}; the
 * columns {@code role}, {@code partitions} and {@code depot} are optional, and other columns are
 * ignored.
 */
public final class EnrollmentCsv {
  private static final List<String> DELIMITERS =
      List.of(",", ";", "\t", "|", "\uFF0C", "\uFF1B", "\uFF5C");
  private static final long MAX_FILE_BYTES = 16 << 20;
  private static final int MAX_REPORTED_ERROR_COUNT = 20;

  private final Role defaultRole;
  private final List<Address> defaultDepots;
  private PartitionList partitions = new PartitionList(Set.of());
  private Subscription defaultSubscription = Subscription.ALL;

  /** The defaults apply to a missing column and to an empty cell. */
  public EnrollmentCsv(Role defaultRole, List<Address> defaultDepots) {
    this.defaultRole = defaultRole;
    this.defaultDepots = defaultDepots;
  }

  /**
   * {@code defaultSubscription} applies to the devices without a cell in the column {@code
   * partitions}.
   */
  public EnrollmentCsv setPartitions(PartitionList partitions, Subscription defaultSubscription) {
    this.partitions = partitions;
    this.defaultSubscription = defaultSubscription;
    return this;
  }

  /** Returns every site of {@code file}, or fails with the invalid rows. */
  public List<EnrollmentRow> readRows(Path file) throws IOException {
    String text = readText(file);
    String syntaxError = "";
    for (String delimiter : DELIMITERS) {
      try {
        List<List<String>> records = splitRecords(text, delimiter);
        for (int index = 0; index < records.size(); index++) {
          if (!findColumns(records.get(index), "name").isEmpty()) {
            return parseRows(file, records, index);
          }
        }
      } catch (UncheckedIOException exception) {
        syntaxError = " (" + exception.getMessage() + ")";
      }
    }
    throw new SynclineException(
        Text.format(
            "%s is not CSV with a column 'name'%s; start it with the header name,role,depot",
            file, syntaxError));
  }

  private static String readText(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new SynclineException(file + " is a directory; pass a CSV file");
    } else if (Files.size(file) > MAX_FILE_BYTES) {
      throw new SynclineException(
          Text.format("%s is larger than %d bytes; split it", file, MAX_FILE_BYTES));
    }
    return TextInput.readText(Files.newInputStream(file), file.toString());
  }

  /**
   * NFKC also turns a spreadsheet's non-breaking spaces into spaces. It must not change the name of
   * a partition, which is compared by its bytes.
   */
  private static String normalizeCell(String cell) {
    return Normalizer.normalize(cell, Normalizer.Form.NFKC).strip();
  }

  private static List<String> normalizeCells(List<String> cells) {
    return cells.stream().map(EnrollmentCsv::normalizeCell).toList();
  }

  private static List<List<String>> splitRecords(String text, String delimiter) throws IOException {
    CSVFormat format =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(true)
            .setTrim(true)
            .get();
    try (CSVParser parser = CSVParser.parse(text, format)) {
      return parser.stream().map(CSVRecord::toList).toList();
    }
  }

  private List<EnrollmentRow> parseRows(Path file, List<List<String>> records, int headerIndex) {
    List<String> header = records.get(headerIndex);
    Map<String, EnrollmentRow> rowsByName = new LinkedHashMap<>();
    List<String> errors = new ArrayList<>();
    for (int index = headerIndex + 1; index < records.size(); index++) {
      List<String> cells = records.get(index);
      try {
        if (!normalizeCells(cells).equals(normalizeCells(header))
            && !normalizeCells(cells).stream().allMatch(String::isEmpty)) {
          addRow(rowsByName, parseRow(header, cells));
        }
      } catch (SynclineException exception) {
        errors.add("  row " + (index + 1) + ": " + exception.getMessage());
      }
    }
    if (!errors.isEmpty()) {
      throw new SynclineException(
          Text.format(
              "%s has %s, so nothing was enrolled:\n%s",
              file,
              TextFormat.formatCount(errors.size(), "invalid row"),
              errors.stream().limit(MAX_REPORTED_ERROR_COUNT).collect(Collectors.joining("\n"))));
    } else if (rowsByName.isEmpty()) {
      throw new SynclineException(file + " has no row below its header; add one row per site");
    }
    return List.copyOf(rowsByName.values());
  }

  /** Names that differ only in case would share one credentials file on Windows. */
  private static void addRow(Map<String, EnrollmentRow> rowsByName, EnrollmentRow row) {
    if (rowsByName.putIfAbsent(row.name().toLowerCase(Locale.ROOT), row) != null) {
      throw new SynclineException("the name " + row.name() + " is repeated; remove one row");
    }
  }

  private EnrollmentRow parseRow(List<String> header, List<String> cells) {
    if (cells.stream().skip(header.size()).anyMatch(cell -> !normalizeCell(cell).isEmpty())) {
      throw new SynclineException(
          Text.format(
              "%d cells under %d columns; quote a cell that contains the delimiter",
              cells.size(), header.size()));
    }
    String role = readCells(header, cells, "role");
    List<Address> depots =
        Pattern.compile("[\\s,;]+")
            .splitAsStream(readCells(header, cells, "depot"))
            .filter(address -> !address.isEmpty())
            .map(Address::parse)
            .toList();
    Role parsedRole = role.isEmpty() ? defaultRole : EnrollmentRow.parseRole(role);
    return new EnrollmentRow(
        readCells(header, cells, "name"),
        parsedRole,
        depots.isEmpty() ? defaultDepots : depots,
        parseSubscription(header, cells, parsedRole));
  }

  /** An empty cell is not read as all partitions, so that an omission cannot disclose them. */
  private Subscription parseSubscription(List<String> header, List<String> cells, Role role) {
    List<Integer> indexes = findColumns(header, "partition");
    List<String> texts =
        indexes.stream()
            .filter(index -> index < cells.size())
            .map(cells::get)
            .filter(text -> !normalizeCell(text).isEmpty())
            .toList();
    if (!texts.isEmpty() || role.isDepot()) {
      return partitions.parseSubscription(texts);
    } else if (!indexes.isEmpty()
        && defaultSubscription.isAll()
        && !partitions.knownNames().isEmpty()) {
      throw new SynclineException(
          "the device has no partitions; fill in the cell, or enroll it separately to give it all");
    }
    return defaultSubscription;
  }

  /** Joins the cells of every column called {@code columnName} with spaces. */
  private static String readCells(List<String> header, List<String> cells, String columnName) {
    return findColumns(header, columnName).stream()
        .filter(index -> index < cells.size())
        .map(index -> normalizeCell(cells.get(index)))
        .collect(Collectors.joining(" "))
        .strip();
  }

  private static List<Integer> findColumns(List<String> header, String columnName) {
    return IntStream.range(0, header.size())
        .filter(index -> normalizeCell(header.get(index)).matches("(?i)" + columnName + "s?"))
        .boxed()
        .toList();
  }
}
