package io.syncline.sync.security;

import java.util.Locale;

/** What a site is enrolled as. */
public enum Role {
  DEVICE,
  DEPOT,
  /** The depot that also holds the authority key. */
  HEADQUARTERS;

  /** Returns true for the roles that keep a stream and serve other sites. */
  public boolean isDepot() {
    return this != DEVICE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
