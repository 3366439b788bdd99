package io.syncline.pages;

import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Selects the streaming writer for the transactions and table copies of one test class. */
final class StreamingWriter implements BeforeAllCallback, AfterAllCallback {
  static final String PROPERTY = "syncline.pages.streaming";

  private boolean wasEnabled;

  @Override
  public void beforeAll(ExtensionContext context) {
    wasEnabled = Boolean.getBoolean(PROPERTY);
    System.setProperty(PROPERTY, "true");
  }

  @Override
  public void afterAll(ExtensionContext context) {
    System.setProperty(PROPERTY, String.valueOf(wasEnabled));
  }
}
