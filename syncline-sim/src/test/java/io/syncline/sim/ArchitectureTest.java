package io.syncline.sim;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.syncline.core.row.RowState;
import io.syncline.core.time.Clock;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final List<String> MODULES =
      List.of("core", "storage", "sync", "jdbc", "cli", "sim");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.syncline");

  @Test
  void modulesDependOnlyOnEarlierOnes() {
    List<String> packages = MODULES.stream().map(module -> "io.syncline." + module + "..").toList();
    for (int index = 0; index < packages.size() - 1; index++) {
      noClasses()
          .that()
          .resideInAPackage(packages.get(index))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages.subList(index + 1, packages.size()).toArray(String[]::new))
          .check(CLASSES);
    }
  }

  @Test
  void keepsSiteLayerIndependentOfProtocol() {
    noClasses()
        .that()
        .resideInAnyPackage("..sync.site..", "..sync.control..", "..sync.snapshot..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "..sync.protocol..", "..sync.join..", "..sync.device..", "..sync.depot..")
        .check(CLASSES);
  }

  @Test
  void keepsEveryPackageFreeOfCycles() {
    slices().matching("io.syncline.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void confinesInternalsOfSqliteJdbc() {
    noClasses()
        .that()
        .resideOutsideOfPackages("io.syncline.storage.sqlite", "io.syncline.jdbc")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.sqlite.core", "org.sqlite.jdbc3", "org.sqlite.jdbc4")
        .check(CLASSES);
  }

  @Test
  void exportsOnlyApiTypes() {
    assertThat(
            CLASSES
                .that(
                    resideInAnyPackage(
                        "io.syncline.jdbc",
                        "io.syncline.core",
                        "io.syncline.core.value",
                        "io.syncline.storage.inspect",
                        "io.syncline.sync.device"))
                .stream()
                .filter(
                    type ->
                        type.isTopLevelClass() && type.getModifiers().contains(JavaModifier.PUBLIC))
                .map(JavaClass::getSimpleName))
        .containsExactlyInAnyOrder(
            "ChangeSet",
            "ReplicaStatus",
            "SiteListener",
            "Syncline",
            "SynclineDriver",
            "SynclineException",
            "SyncProgress",
            "SyncResult",
            "Value",
            "Violation");
  }

  /** Linux exposes the one clock that includes sleep as a file. */
  @Test
  void coreDoesNoIoExceptToReadTheSystemClock() {
    noClasses()
        .that()
        .resideInAPackage("io.syncline.core..")
        .and()
        .doNotBelongToAnyOf(Clock.SYSTEM.getClass())
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "java.sql..")
        .check(CLASSES);
  }

  @Test
  void storageAndProtocolUseTheInjectedClock() {
    noClasses()
        .that()
        .resideInAnyPackage("io.syncline.storage..", "io.syncline.sync..")
        .and()
        .resideOutsideOfPackage("io.syncline.sync.transport..")
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .check(CLASSES);
  }

  @Test
  void referenceModelSharesNoCodeWithTheMerge() {
    noClasses()
        .that()
        .resideInAPackage("io.syncline.sim.model..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(RowState.class.getPackageName(), "io.syncline.storage..")
        .check(CLASSES);
  }
}
