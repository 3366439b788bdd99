package io.syncline.core.util;

/** The release of this build, which sites report to each other. */
public final class Release {
  public static final String NUMBER = "0.6.0";

  private Release() {}
}
