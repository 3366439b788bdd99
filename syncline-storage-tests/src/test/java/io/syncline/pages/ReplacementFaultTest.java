package io.syncline.pages;

class ReplacementFaultTest extends PageWriterFaultTest {
  @Override
  LedgerMerge createMerge() {
    return new LedgerReplacement();
  }
}
