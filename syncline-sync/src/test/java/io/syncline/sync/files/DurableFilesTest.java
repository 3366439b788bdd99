package io.syncline.sync.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.syncline.sync.site.SiteSetup;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.AclEntryFlag;
import java.nio.file.attribute.AclFileAttributeView;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @TempDir Path root;

  @Test
  void grantsAccessOnlyToOwnerAndUserOnFileSystemWithAccessControlLists() throws IOException {
    Configuration windows =
        Configuration.windows().toBuilder().setAttributeViews("basic", "owner", "acl").build();
    try (FileSystem fileSystem = Jimfs.newFileSystem(windows)) {
      Path file = fileSystem.getPath("C:\\site\\identity");
      SiteSetup.beginSetup(Files.createDirectory(file.getParent())).close();
      AclFileAttributeView directoryView =
          Files.getFileAttributeView(file.getParent(), AclFileAttributeView.class);
      assertThat(directoryView.getAcl())
          .hasSize(2)
          .allSatisfy(entry -> assertThat(entry.flags()).contains(AclEntryFlag.FILE_INHERIT));
      DurableFiles.writePrivateFile(file, output -> output.write(1));
      AclFileAttributeView view = Files.getFileAttributeView(file, AclFileAttributeView.class);
      assertThat(view.getAcl())
          .extracting(entry -> entry.principal().getName())
          .containsExactly(view.getOwner().getName(), System.getProperty("user.name"));
    }
  }

  @Test
  void retriesFailedRenameOnWindows() throws Exception {
    try (FileSystem fileSystem = Jimfs.newFileSystem(Configuration.windows())) {
      Path source = Files.writeString(fileSystem.getPath("C:\\source"), "new");
      Path target = Files.createDirectory(fileSystem.getPath("C:\\target"));
      FutureTask<Path> rename =
          new FutureTask<>(
              () -> {
                DurableFiles.publishFile(source, target);
                return target;
              });
      Thread thread = new Thread(rename);
      thread.start();
      while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      Files.delete(target);
      assertThat(rename.get()).hasContent("new");
    }
  }

  @Test
  void keepsOldContentAndNoTemporaryFileAfterFailedWrite() throws IOException {
    Path file = Files.writeString(root.resolve("file"), "old");
    DurableFiles.ContentWriter failingWriter =
        output -> {
          output.write(1);
          throw new IOException("No space left on device");
        };
    assertThatThrownBy(() -> DurableFiles.writePrivateFile(file, failingWriter))
        .hasMessage("cannot write " + file + ": No space left on device");
    assertThat(file).hasContent("old");
    assertThat(DurableFiles.listDirectory(root)).containsExactly(file);
  }
}
