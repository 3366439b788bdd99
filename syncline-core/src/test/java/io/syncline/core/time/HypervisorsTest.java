package io.syncline.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HypervisorsTest {
  @ParameterizedTest
  @CsvSource({
    "proc/cpuinfo, 'flags : fpu vme virt_ssbd', true",
    "proc/cpuinfo, 'flags : fpu hypervisor lahf_lm', false",
    "proc/cpuinfo, 'Features : fp asimd', false",
    "sys/class/dmi/id/sys_vendor, LENOVO, true",
    "sys/class/dmi/id/product_name, KVM Virtual Machine, false",
    "proc/device-tree/compatible, 'raspberrypi,5-model-b', true",
    "proc/device-tree/compatible, 'linux,dummy-virt', false"
  })
  void detectsPhysicalLinuxMachine(
      String fileName, String content, boolean isPhysical, @TempDir Path rootDirectory)
      throws IOException {
    Path file = rootDirectory.resolve(fileName);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content + "\n");

    assertThat(Hypervisors.isPhysicalLinuxMachine(rootDirectory)).isEqualTo(isPhysical);
  }
}
