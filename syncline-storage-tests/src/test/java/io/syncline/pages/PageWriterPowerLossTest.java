package io.syncline.pages;

import static io.syncline.pages.RandomValues.chooseElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.SynclineException;
import io.syncline.pages.ObservedFile.Step;
import io.syncline.pages.file.PageCommit.Protocol;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Recovers images in which each sector, and each file's size, is any of its versions since that
 * file's last sync. The property {@code pages.imageCount} selects a longer run.
 */
class PageWriterPowerLossTest extends LedgerTestBase {
  private static final int SECTOR_SIZE = 512;
  private static final int WAL_HEADER_SIZE = 32;

  private final Random random = new Random(1);

  /** The first version of each file is durable. */
  private final List<byte[]> mainVersions = new ArrayList<>();

  private final List<byte[]> walVersions = new ArrayList<>();
  private long acknowledgedGeneration;
  private long acknowledgedSaveCount;
  private int imageCount;
  private boolean ignoresSync;

  @Test
  void recoversWholeMergesAndEveryAcknowledgedCommit() {
    runWorkload(Integer.getInteger("pages.imageCount", 300));
  }

  @Test
  void detectsMissingSync() {
    ignoresSync = true;
    assertThatThrownBy(() -> runWorkload(300)).isInstanceOf(AssertionError.class);
  }

  private void runWorkload(int minImageCount) {
    mainVersions.add(file.readMainFile());
    walVersions.add(file.readWal());
    for (long generation = 1; imageCount < minImageCount; generation++) {
      Protocol protocol = chooseElement(random, List.of(Protocol.values()));
      try (PageWriter writer = openWriter(protocol, (step, position) -> observeStep(step))) {
        boolean isDurable = random.nextBoolean();
        createMerge().mergeGeneration(writer, file.path, generation, isDurable);
        acknowledgedGeneration = isDurable ? generation : acknowledgedGeneration;
      } catch (SynclineException e) {
        assertThat(e).hasMessageContaining("injected");
      }
      recordVersions();
      checkImage();
      while (random.nextInt(4) > 0) {
        runClientAction();
        checkImage();
      }
    }
    assertThat(acknowledgedGeneration).isPositive();
  }

  private void observeStep(Step step) throws IOException {
    if (step == Step.READ) {
      if (random.nextInt(100) == 0) {
        runClientAction();
      }
      return;
    }
    recordVersions();
    if (step == Step.FINISH_SYNC && !ignoresSync) {
      markDurable(walVersions);
    }
    if (step == Step.SYNC || random.nextInt(step == Step.WRITE_INDEX ? 2 : 20) == 0) {
      checkImage();
    }
    if (random.nextInt(step == Step.WRITE_INDEX ? 30 : 1000) == 0) {
      throw new IOException("injected");
    }
  }

  /**
   * The client does not really sync, so this applies SQLite's rules for synchronous=FULL or NORMAL.
   */
  private void runClientAction() {
    recordVersions();
    if (random.nextBoolean()) {
      boolean isSaved = client.tryScript(Ledger.SAVE).equals(SqlClient.OK);
      saveCount += isSaved ? 1 : 0;
      recordVersions();
      if (isSaved && random.nextBoolean()) {
        markDurable(walVersions);
        acknowledgedSaveCount = saveCount;
      }
      if (Arrays.equals(mainVersions.get(mainVersions.size() - 1), file.readMainFile())) {
        return; // Otherwise the save has run an automatic checkpoint.
      }
    }
    boolean isComplete =
        file.database
            .queryFirst("PRAGMA wal_checkpoint", row -> row.getLong(1) == row.getLong(2))
            .orElseThrow();
    if (addVersion(mainVersions, file.readMainFile())) {
      markDurable(walVersions);
      checkImage();
    }
    if (isComplete) {
      markDurable(mainVersions);
      markDurable(walVersions);
    }
  }

  private void recordVersions() {
    addVersion(walVersions, file.readWal());
  }

  private void checkImage() {
    imageCount++;
    byte[] wal = mixVersions(walVersions, random);
    byte[] lastWal = walVersions.get(walVersions.size() - 1);
    // SQLite syncs a new WAL header before it writes a frame.
    System.arraycopy(
        lastWal, 0, wal, 0, Math.min(WAL_HEADER_SIZE, Math.min(wal.length, lastWal.length)));
    file.checkImage(
        mixVersions(mainVersions, random),
        wal,
        database -> {
          assertThat(Ledger.checkGeneration(database))
              .isGreaterThanOrEqualTo(acknowledgedGeneration);
          assertThat(Ledger.countSaves(database)).isBetween(acknowledgedSaveCount, saveCount);
        });
  }

  static byte[] mixVersions(List<byte[]> versions, Random random) {
    double staleProbability = chooseElement(random, List.of(0.0, 0.002, 0.02, 0.5, 1.0));
    byte[] last = versions.get(versions.size() - 1);
    int size =
        (random.nextDouble() < staleProbability ? chooseElement(random, versions) : last).length;
    byte[] image = new byte[size];
    for (int position = 0; position < size; position += SECTOR_SIZE) {
      byte[] source =
          random.nextDouble() < staleProbability ? chooseElement(random, versions) : last;
      int length = Math.min(SECTOR_SIZE, Math.min(size, source.length) - position);
      if (length > 0) {
        System.arraycopy(source, position, image, position, length);
      }
    }
    return image;
  }

  static boolean addVersion(List<byte[]> versions, byte[] content) {
    return !Arrays.equals(versions.get(versions.size() - 1), content) && versions.add(content);
  }

  static void markDurable(List<byte[]> versions) {
    versions.subList(0, versions.size() - 1).clear();
  }
}
