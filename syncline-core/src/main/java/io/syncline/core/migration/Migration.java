package io.syncline.core.migration;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.WeakInterner;
import java.time.Duration;
import java.util.List;

/**
 * One schema version: the steps that every site runs and the catalog that results. It names the
 * edits of the file's residual statements by hash. Immutable; the signature is added by the record
 * that carries it.
 */
public final class Migration {
  /** The site id of headquarters, which publishes every migration. */
  public static final int AUTHOR_SITE_ID = BatchHeader.HEADQUARTERS_SITE_ID;

  /** The author of every {@link ResidualBatch}. No site is enrolled with this id. */
  public static final int RESIDUAL_SITE_ID = Timestamp.MAX_SITE_ID;

  /** No site is enrolled with this or a greater id. It is the id of each shadow replica. */
  public static final int MIN_RESERVED_SITE_ID = RESIDUAL_SITE_ID - 255;

  /** The latest version of the encoding. */
  public static final int FORMAT_VERSION = 5;

  /** The limit on {@link #encode}. */
  public static final int MAX_ENCODED_BYTES = 1 << 20;

  /** How long after its creation headquarters corrects the late edits of a migration. */
  public static final Duration CORRECTION_PERIOD = Duration.ofDays(90);

  /** Each connection of a process reads every version. */
  private static final WeakInterner<Hash, Migration> DECODED_MIGRATIONS =
      new WeakInterner<>(Migration::getHash);

  private final Header header;
  private final List<MigrationStep> steps;
  private final ResidualEffects residualEffects;
  private final Catalog catalog;
  private final byte[] encoded;
  private final Hash hash;

  /** Creates a migration that only runs the DDL in {@code statements}. */
  public Migration(Header header, List<String> statements, Catalog catalog) {
    this(
        header,
        statements.stream().<MigrationStep>map(MigrationStep.ExecuteSql::new).toList(),
        catalog,
        ResidualEffects.NONE);
  }

  /** Creates the migration to {@code catalog}'s version. */
  public Migration(
      Header header, List<MigrationStep> steps, Catalog catalog, ResidualEffects residualEffects) {
    this(
        header,
        steps,
        catalog,
        residualEffects,
        MigrationCodec.encodeMigration(header, steps, catalog, residualEffects));
  }

  Migration(
      Header header,
      List<MigrationStep> steps,
      Catalog catalog,
      ResidualEffects residualEffects,
      byte[] encoded) {
    this.header = header;
    this.steps = List.copyOf(steps);
    this.residualEffects = residualEffects;
    this.catalog = catalog;
    this.encoded = encoded;
    this.hash = Hash.compute(encoded);
  }

  /** Reads what {@link #encode} wrote, or throws {@code MalformedDataException}. */
  public static Migration decode(byte[] encoded) {
    return DECODED_MIGRATIONS.getOrCreateValue(
        Hash.compute(encoded), () -> MigrationCodec.decodeMigration(encoded.clone()));
  }

  public byte[] encode() {
    return encoded.clone();
  }

  /** Returns the site to name to users as the author of a write of {@code siteId}. */
  public static int getReportedSiteId(int siteId) {
    return isReservedSiteId(siteId) ? AUTHOR_SITE_ID : siteId;
  }

  /** Returns whether {@code siteId} stands for the rows or the corrections of migrations. */
  public static boolean isReservedSiteId(int siteId) {
    return siteId >= MIN_RESERVED_SITE_ID;
  }

  /**
   * Returns the author of this migration's corrections. Each version has its own, because the
   * clocks of one author's chain must increase.
   */
  public int getCorrectionSiteId() {
    return MIN_RESERVED_SITE_ID + 1 + getVersion() % (RESIDUAL_SITE_ID - MIN_RESERVED_SITE_ID - 1);
  }

  /** Returns whether headquarters corrects the late edits that it gets at {@code epochMillis}. */
  public boolean isCorrectedAt(long epochMillis) {
    return residualEffects.isCorrectable()
        && epochMillis - header.createdAtMillis() < CORRECTION_PERIOD.toMillis();
  }

  /** Returns whether sites await the confirmation of its late edits at {@code epochMillis}. */
  public boolean isConfirmedAt(long epochMillis) {
    return residualEffects.isConfirmed() && isCorrectedAt(epochMillis);
  }

  /**
   * Returns whether the file declares that an application of an older version works on this one.
   */
  public boolean admitsApplication(int applicationVersion) {
    return header.compatibleVersion() > 0 && header.compatibleVersion() <= applicationVersion;
  }

  public int getVersion() {
    return catalog.getVersion();
  }

  /** Returns the version of the encoding that the publishing release wrote. */
  public int getFormatVersion() {
    return new ByteReader(encoded).readInt("formatVersion");
  }

  public String getName() {
    return header.name();
  }

  public Header getHeader() {
    return header;
  }

  public List<MigrationStep> getSteps() {
    return steps;
  }

  /** Returns the steps that precede the merge of the residual edits. */
  public List<MigrationStep> getLeadingSteps() {
    return steps.stream()
        .takeWhile(step -> !(step instanceof MigrationStep.ExecuteTrailingSql))
        .toList();
  }

  /** Returns the steps that follow the merge of the residual edits. */
  public List<MigrationStep> getTrailingSteps() {
    return steps.subList(getLeadingSteps().size(), steps.size());
  }

  public ResidualEffects getResidualEffects() {
    return residualEffects;
  }

  /** Returns the SQL of each step. */
  public List<String> getStatements() {
    return steps.stream().map(MigrationStep::sql).toList();
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns the hash of this version, which covers all earlier ones. */
  public Hash getHash() {
    return hash;
  }

  @Override
  public String toString() {
    return "V" + getVersion() + "__" + getName();
  }

  /**
   * The origin of a migration.
   *
   * @param isAdopted whether the version came from an existing database and not from a file
   * @param sourceHash identifies the file's statements, ignoring comments and whitespace
   * @param previousHash the preceding version's hash; zero for version 1
   * @param compatibleVersion the oldest pin that does not keep a site from this version, or 0 for
   *     none
   */
  public record Header(
      String name,
      long createdAtMillis,
      boolean isAdopted,
      Hash sourceHash,
      Hash previousHash,
      int compatibleVersion) {
    public Header(
        String name, long createdAtMillis, boolean isAdopted, Hash sourceHash, Hash previousHash) {
      this(name, createdAtMillis, isAdopted, sourceHash, previousHash, 0);
    }
  }
}
