package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.List;
import java.util.Map;

/** The transaction would succeed if these keys were exempt from their enforcing indexes. */
public final class DuplicateKeysException extends PageWriteAbortedException {
  private static final long serialVersionUID = 1;

  private final transient Map<String, List<List<Value>>> keysByIndexName;

  DuplicateKeysException(Map<String, List<List<Value>>> keysByIndexName) {
    super("rows that are not exempt have duplicates in " + keysByIndexName.keySet());
    this.keysByIndexName = Map.copyOf(keysByIndexName);
  }

  public Map<String, List<List<Value>>> getKeysByIndexName() {
    return keysByIndexName;
  }
}
