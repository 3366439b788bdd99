package io.syncline.sim;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.syncline.core.row.RowState;
import io.syncline.pages.PageTransaction;
import io.syncline.pages.StreamTransaction;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.ReplicaComponent;
import io.syncline.storage.component.RowObserver;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.row.TableWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final List<String> MODULES =
      List.of("core", "pages", "storage", "planner", "sync", "jdbc", "cli", "sim");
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
        .resideInAnyPackage(
            "..sync.site..",
            "..sync.control..",
            "..sync.consensus..",
            "..sync.enrollment..",
            "..sync.connection..",
            "..sync.snapshot..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "..sync.protocol..", "..sync.bootstrap..", "..sync.device..", "..sync.depot..")
        .check(CLASSES);
  }

  @Test
  void keepsPagesIndependentOfReplication() {
    noClasses()
        .that()
        .resideInAPackage("io.syncline.pages..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "..core.batch..", "..core.clock..", "..core.migration..", "..core.row..")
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
        .resideOutsideOfPackages(
            "io.syncline.pages.sqlite", "io.syncline.storage.sqlite", "io.syncline.jdbc")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.sqlite.core", "org.sqlite.jdbc3", "org.sqlite.jdbc4")
        .check(CLASSES);
  }

  /** Migrations and rebuilds replace whole tables with SQL, and report a reset of each. */
  @Test
  void writesReplicatedRowsOnlyInTheApplyPipeline() {
    assertThat(listCallerNames(TableWriter.class, "writeRow"))
        .containsOnly("TableMerger", "ChangeWriter");
    assertThat(listCallerNames(TableRows.class, "insertRow", "updateRow", "deleteRow"))
        .as("the SQL writer, a step of a migration, and the repair of schema drift")
        .containsOnly("SqlTableWriter", "DeferredValues", "RowRecovery");
    assertThat(listCallerNames(PageTransaction.class, "putRows", "putLastRows"))
        .containsOnly("PageMerge", "PageTableWriter", "PageInternalRowWriter", "MergePass");
    assertThat(listCallerNames(StreamTransaction.class, "openSink"))
        .containsOnly("StreamedTableWriter", "InternalRowSinks");
  }

  @Test
  void keepsTablesPrivateToTheirComponent() throws IOException {
    Map<Path, String> textsByFile = new HashMap<>();
    for (String module : List.of("storage", "planner", "sync", "driver", "cli")) {
      try (Stream<Path> files = Files.walk(Path.of("../syncline-" + module, "src/main/java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          textsByFile.put(file, Files.readString(file));
        }
      }
    }
    Set<String> foreignUses = new TreeSet<>();
    for (ReplicaComponent component : ReplicaComponents.ALL) {
      String packagePath = component.getClass().getPackageName().replace('.', '/');
      for (ComponentTable table : component.getTables()) {
        Pattern name = Pattern.compile("\\b" + table.name() + "\\b");
        textsByFile.forEach(
            (file, text) -> {
              if (!file.getParent().endsWith(packagePath) && name.matcher(text).find()) {
                foreignUses.add(file.getFileName() + " " + table.name());
              }
            });
      }
    }
    assertThat(ReplicaComponents.listTables())
        .extracting(ComponentTable::name)
        .doesNotHaveDuplicates();
    assertThat(foreignUses)
        .as("only packages that the conflict package depends on, and headquarters' corrections")
        .isSubsetOf(
            "Acknowledgements.java _syncline_conflict",
            "PendingUpdates.java _syncline_conflict",
            "ProtectedKeys.java _syncline_conflict",
            "CorrectionReview.java _syncline_conflict",
            "CorrectionReview.java _syncline_dropped",
            "CorrectionReview.java _syncline_missed",
            "CorrectionReview.java _syncline_notice",
            "ListedRows.java _syncline_conflict");
  }

  /** An observer runs on the page writer's threads, without the write lock. */
  @Test
  void observersExecuteNoSql() {
    noClasses()
        .that()
        .areAssignableTo(MergeObserver.class)
        .or()
        .areAssignableTo(RowObserver.class)
        .should()
        .callMethodWhere(target(owner(type(Database.class))).and(target(nameMatching("execute.*"))))
        .check(CLASSES);
  }

  private static List<String> listCallerNames(Class<?> owner, String... methodNames) {
    return CLASSES.stream()
        .filter(type -> !type.getPackageName().startsWith("io.syncline.pages"))
        .flatMap(type -> type.getAccessesFromSelf().stream())
        .filter(
            access ->
                List.of(methodNames).contains(access.getName())
                    && access.getTargetOwner().isAssignableTo(owner))
        .map(access -> access.getOriginOwner().getSimpleName())
        .toList();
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
        .haveNameNotMatching("io[.]syncline[.]core[.]time[.](SystemClock|Hypervisors)")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "java.sql..")
        .check(CLASSES);
  }

  @Test
  void storageAndProtocolUseTheInjectedClock() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.syncline.pages..",
            "io.syncline.storage..",
            "io.syncline.planner..",
            "io.syncline.sync..")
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
        .resideInAnyPackage(
            RowState.class.getPackageName(),
            "io.syncline.pages..",
            "io.syncline.storage..",
            "io.syncline.planner..")
        .check(CLASSES);
  }
}
