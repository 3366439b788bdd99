package io.syncline.storage.page;

class ReplacementPowerLossTest extends PageWriterPowerLossTest {
  @Override
  LedgerMerge createMerge() {
    return new LedgerReplacement();
  }
}
