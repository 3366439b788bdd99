package io.syncline.pages;

class ReplacementPowerLossTest extends PageWriterPowerLossTest {
  @Override
  LedgerMerge createMerge() {
    return new LedgerReplacement();
  }
}
