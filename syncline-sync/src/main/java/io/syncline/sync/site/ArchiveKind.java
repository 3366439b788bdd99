package io.syncline.sync.site;

/**
 * The two files that share one container. It is the line {@code syncline-<kind> <version>}, then
 * one zstd frame with a checksum. That holds entries of a name ({@code writeUTF}), a big-endian
 * 64-bit length and the bytes, and ends with an empty name.
 */
enum ArchiveKind {
  BACKUP("backup"),
  SNAPSHOT("snapshot");

  static final int FORMAT_VERSION = 1;

  private final String label;

  ArchiveKind(String label) {
    this.label = label;
  }

  String getLabel() {
    return label;
  }

  String getMagic() {
    return "syncline-" + label + " ";
  }
}
