package io.syncline.sync.security;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;

/** A site's permanent id, name and role, as certified by the fleet's authority. */
public record SiteIdentity(int siteId, String name, Role role) {
  public static final int HEADQUARTERS_SITE_ID = Migration.AUTHOR_SITE_ID;
  public static final int MAX_SITE_ID = 262_143;
  private static final int MAX_NAME_LENGTH = 64;

  public SiteIdentity {
    checkName(name);
    if (siteId < 1 || siteId > MAX_SITE_ID) {
      throw new SynclineException(Text.format("siteId=%d is outside 1..%d", siteId, MAX_SITE_ID));
    }
  }

  /** Refuses a name that would be unsafe as a file name, a command argument or a log field. */
  public static void checkName(String name) {
    boolean isValid =
        !name.isEmpty()
            && name.length() <= MAX_NAME_LENGTH
            && Character.isLetterOrDigit(name.charAt(0));
    for (int index = 1; isValid && index < name.length(); index++) {
      char character = name.charAt(index);
      isValid = Character.isLetterOrDigit(character) || "._-@".indexOf(character) >= 0;
    }
    if (!isValid) {
      throw new SynclineException(
          Text.format(
              "invalid site name '%s'; use 1 to %d letters, digits and the characters . _ - @,"
                  + " starting with a letter or digit",
              name, MAX_NAME_LENGTH));
    }
  }

  @Override
  public String toString() {
    String label = name.equals(role.toString()) ? name : role + " " + name;
    return label + " (site " + siteId + ")";
  }
}
