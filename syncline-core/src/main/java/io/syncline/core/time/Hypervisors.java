package io.syncline.core.time;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Distinguishes a physical machine from a virtual one, whose uptime can pause. */
final class Hypervisors {
  private static final Pattern HYPERVISOR_FIRMWARE =
      Pattern.compile(
          "(?i)virtual|-virt|vmware|qemu|kvm|xen|bochs|bhyve|parallels|amazon ec2|compute engine|nutanix");
  private static final List<String> LINUX_FIRMWARE_FILES =
      List.of(
          "sys/class/dmi/id/sys_vendor",
          "sys/class/dmi/id/product_name",
          "proc/device-tree/compatible");

  private Hypervisors() {}

  /** Returns whether {@code description} is not blank and names no hypervisor. */
  static boolean isPhysicalFirmware(String description) {
    return !description.isBlank() && !HYPERVISOR_FIRMWARE.matcher(description).find();
  }

  /** Only x86 processors have a {@code hypervisor} flag. For the others, the firmware decides. */
  static boolean isPhysicalLinuxMachine(Path rootDirectory) {
    return readKernelFile(rootDirectory.resolve("proc/cpuinfo"))
        .lines()
        .filter(line -> line.startsWith("flags"))
        .findFirst()
        .map(flags -> !flags.contains("hypervisor"))
        .orElseGet(
            () ->
                isPhysicalFirmware(
                    LINUX_FIRMWARE_FILES.stream()
                        .map(name -> readKernelFile(rootDirectory.resolve(name)))
                        .collect(Collectors.joining(" "))));
  }

  /** Returns "" if this kernel does not provide {@code file}. */
  private static String readKernelFile(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }
}
