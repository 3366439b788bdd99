package io.syncline.planner.publish;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlSyntaxException;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A file named {@code V<version>__<name>.sql}. */
public record MigrationFile(int version, String name, Path path) {
  private static final long MAX_FILE_BYTES = 16 << 20;
  private static final Pattern FILE_NAME = Pattern.compile("(?i)V0*([1-9][0-9]{0,8})__(.*)\\.sql");

  /** Returns the migration files of {@code directory} in version order. */
  public static List<MigrationFile> listFiles(Path directory) {
    List<MigrationFile> files = new ArrayList<>();
    try (Stream<Path> paths = Files.list(directory)) {
      paths.sorted().filter(MigrationFile::isSqlFile).forEach(path -> files.add(parseName(path)));
    } catch (IOException e) {
      throw new SynclineException(
          Text.format(
              "cannot list %s; pass the directory that holds the V<n>__name.sql files", directory),
          e);
    }
    files.sort(Comparator.comparingInt(MigrationFile::version));
    for (int index = 1; index < files.size(); index++) {
      if (files.get(index - 1).version() == files.get(index).version()) {
        throw new SynclineException(
            Text.format(
                "%s and %s have the same version; renumber the unpublished one",
                files.get(index - 1).path(), files.get(index).path()));
      }
    }
    return files;
  }

  /** Returns the text with LF line endings, so that a checkout's line endings do not matter. */
  public String readSql() {
    return normalizeLineEndings(readText());
  }

  /**
   * Like {@link #readSql}, but fails on a rollback section, or if that changes a string literal.
   */
  String readUnpublishedSql() {
    String text = readText();
    String sql = normalizeLineEndings(text);
    try {
      RollbackSections.checkAbsent(path.getFileName().toString(), sql);
      if (text.indexOf('\r') >= 0) {
        SqlScript.scanStatements(
            text.replaceAll("\r\n?", "\r\n"), this::checkLiteral, unused -> {});
      }
    } catch (SqlSyntaxException e) { // The planner reports it.
    }
    return sql;
  }

  private void checkLiteral(Token token) {
    if (token.type() == Token.Type.STRING && token.text().indexOf('\r') >= 0) {
      throw new SchemaRefusedException(
          "migration " + path.getFileName(),
          List.of(
              new ValidationError(
                  "line " + token.line(),
                  "a string literal has a carriage return, so its value depends on the file's line endings",
                  "save the file with LF line endings, and write a carriage return as char(13)")));
    }
  }

  private static String normalizeLineEndings(String text) {
    return text.replaceAll("\r\n?", "\n");
  }

  private String readText() {
    try {
      if (Files.size(path) > MAX_FILE_BYTES) {
        throw new SynclineException(
            Text.format(
                "%s is larger than %d bytes; load bulk data with `syncline sql`",
                path, MAX_FILE_BYTES));
      }
      byte[] bytes = Files.readAllBytes(path);
      boolean hasUtf16Mark = bytes.length > 0 && (bytes[0] & 0xFE) == 0xFE;
      Charset charset = hasUtf16Mark ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8;
      return charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new SynclineException(path + " is not valid UTF-8; save it as UTF-8", e);
    } catch (IOException e) {
      throw new SynclineException(Text.format("cannot read %s: %s", path, e), e);
    }
  }

  private static boolean isSqlFile(Path path) {
    String fileName = path.getFileName().toString().toLowerCase(Locale.ROOT);
    return fileName.endsWith(".sql") && !fileName.startsWith(".");
  }

  private static MigrationFile parseName(Path path) {
    Matcher matcher = FILE_NAME.matcher(path.getFileName().toString());
    if (!matcher.matches()) {
      throw new SynclineException(
          Text.format(
                  "%s is not named V<n>__name.sql (a whole number from 1, then two underscores);",
                  path)
              + " rename it or move it out of the directory");
    }
    return new MigrationFile(Integer.parseInt(matcher.group(1)), matcher.group(2), path);
  }
}
