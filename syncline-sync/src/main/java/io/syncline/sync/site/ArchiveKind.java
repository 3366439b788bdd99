package io.syncline.sync.site;

/**
 * The two files that share one container. It is the line {@code syncline-<kind> <version>}, then
 * one zstd frame with a checksum. That holds entries of a name ({@code writeUTF}), a big-endian
 * 64-bit length and the bytes, and ends with an empty name.
 */
enum ArchiveKind {
  /** Version 2 adds the optional entries of {@link DropArchiveEntries}. */
  BACKUP("backup", 2),
  /** Version 2 adds an entry for each residual block. */
  SNAPSHOT("snapshot", 2);

  private final String label;

  private final int formatVersion;

  ArchiveKind(String label, int formatVersion) {
    this.label = label;
    this.formatVersion = formatVersion;
  }

  /** Returns the version that this release writes. It also reads every earlier one. */
  int getFormatVersion() {
    return formatVersion;
  }

  String getLabel() {
    return label;
  }

  String getMagic() {
    return "syncline-" + label + " ";
  }
}
