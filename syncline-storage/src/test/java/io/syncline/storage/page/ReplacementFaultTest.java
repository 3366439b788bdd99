package io.syncline.storage.page;

class ReplacementFaultTest extends PageWriterFaultTest {
  @Override
  LedgerMerge createMerge() {
    return new LedgerReplacement();
  }
}
