package io.syncline.pages.file;

/** Page 1, which starts with the header of SQLite's documented file format. */
final class DatabaseHeader {
  private static final int WRITE_VERSION_OFFSET = 18;
  private static final int RESERVED_SIZE_OFFSET = 20;
  private static final int CHANGE_COUNT_OFFSET = 24;
  private static final int PAGE_COUNT_OFFSET = 28;
  private static final int FIRST_TRUNK_OFFSET = 32;
  private static final int FREE_PAGE_COUNT_OFFSET = 36;
  private static final int SCHEMA_COOKIE_OFFSET = 40;
  private static final int SCHEMA_FORMAT_OFFSET = 44;
  private static final int AUTO_VACUUM_ROOT_OFFSET = 52;
  private static final int TEXT_ENCODING_OFFSET = 56;
  private static final int VALID_CHANGE_COUNT_OFFSET = 92;

  private static final int WAL_WRITE_VERSION = 2;
  private static final int SCHEMA_FORMAT = 4;
  private static final int UTF8_ENCODING = 1;

  private final byte[] page;

  DatabaseHeader(byte[] page) {
    this.page = page;
    if (BigEndian.readInt(page, AUTO_VACUUM_ROOT_OFFSET) != 0) {
      throw new PageWriteAbortedException("the database uses auto_vacuum");
    }
    if (page[WRITE_VERSION_OFFSET] != WAL_WRITE_VERSION
        || BigEndian.readInt(page, SCHEMA_FORMAT_OFFSET) != SCHEMA_FORMAT
        || BigEndian.readInt(page, TEXT_ENCODING_OFFSET) != UTF8_ENCODING) {
      throw new PageWriteAbortedException(
          "the database is not in WAL mode, UTF-8 and schema format " + SCHEMA_FORMAT);
    }
  }

  int getUsableSize() {
    return page.length - (page[RESERVED_SIZE_OFFSET] & 0xFF);
  }

  int getSchemaCookie() {
    return BigEndian.readInt(page, SCHEMA_COOKIE_OFFSET);
  }

  int getFirstTrunkNumber() {
    return BigEndian.readInt(page, FIRST_TRUNK_OFFSET);
  }

  int getFreePageCount() {
    return BigEndian.readInt(page, FREE_PAGE_COUNT_OFFSET);
  }

  /** Returns page 1 of the next commit. */
  byte[] createNextPage(int pageCount, int firstTrunkNumber, int freePageCount) {
    byte[] nextPage = page.clone();
    int changeCount = BigEndian.readInt(page, CHANGE_COUNT_OFFSET) + 1;
    BigEndian.writeInt(nextPage, CHANGE_COUNT_OFFSET, changeCount);
    BigEndian.writeInt(nextPage, VALID_CHANGE_COUNT_OFFSET, changeCount);
    BigEndian.writeInt(nextPage, PAGE_COUNT_OFFSET, pageCount);
    BigEndian.writeInt(nextPage, FIRST_TRUNK_OFFSET, firstTrunkNumber);
    BigEndian.writeInt(nextPage, FREE_PAGE_COUNT_OFFSET, freePageCount);
    return nextPage;
  }
}
