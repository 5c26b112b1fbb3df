package io.cutwatch.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  private static final String ROOT = "io.cutwatch.";
  private static final JavaClasses MAIN =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.cutwatch");

  /** Not among them: the verifier to the checker, or any part of the data path to the ledger. */
  @ParameterizedTest
  @CsvSource({
    "watch,    model",
    "checker,  model watch history",
    "wire,     model os",
    "store,    model os wire",
    "shipper,  model os wire history probe",
    "ledger,   model os watch wire",
    "node,     model os watch wire history probe checker store shipper ledger api report verify",
    "server,   model os watch wire checker store ledger node api report",
    "api,      model os wire watch",
    "trace,    model watch history probe",
    "shiviz,   model watch trace",
    "report,   model watch api",
    "launch,   model os wire api",
    "agent,    model watch probe history",
    "verify,   model watch history api",
  })
  void aPartFollowsOnlyItsArrows(String part, String allowed) {
    noClasses()
        .that()
        .resideInAPackage(ROOT + part + "..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(ROOT + ".")
                .and(DescribedPredicate.not(resideInAnyPackage(packages(part + " " + allowed)))))
        .check(MAIN);
  }

  /** Each package of a divided part is followed by the others of that part which it may use. */
  @ParameterizedTest
  @CsvSource({
    "agent,         rules,",
    "agent,         flags,       rules hooks weaving",
    "agent,         notices,     flags",
    "agent,         tcp,         notices rules hooks weaving",
    "store,         disk,",
    "store,         bytes,",
    "store,         mirror,      disk bytes",
    "store,         partitions,  disk bytes mirror",
    "server.raft,   log,",
    "server.raft,   disk,        log",
    "server.raft,   voting,      log disk",
    "server.raft,   admission,   log disk voting",
    "checker.match, pattern,",
    "checker.match, elimination, pattern results retention keys",
    "checker.match, results,     pattern elimination keys",
    "checker.match, retention,   pattern elimination results fixed",
    "checker.match, fixed,       pattern elimination results retention",
    "checker.match, changes,     elimination",
    "checker.match, keys,        pattern elimination retention changes variables",
    "checker.match, families,    pattern elimination retention changes keys",
    "checker.match, cycles,      pattern elimination results retention changes keys",
    "checker.match, variables,   pattern elimination results retention changes keys families quotas gauges holds once",
    "checker.match, once,        pattern elimination results retention changes keys",
    "checker.match, holds,       pattern elimination retention changes keys variables quotas",
    "checker.match, gauges,      pattern elimination results retention changes keys families variables quotas",
    "checker.match, quotas,      pattern elimination results retention changes keys variables",
  })
  void aPackageFollowsOnlyItsArrows(String part, String name, @Nullable String allowed) {
    String[] reachable =
        Pattern.compile(" ")
            .splitAsStream(allowed == null ? name : name + " " + allowed)
            .map(each -> ROOT + part + "." + each + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(ROOT + part + "." + name + "..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(ROOT + part + "..")
                .and(DescribedPredicate.not(resideInAnyPackage(reachable))))
        .check(MAIN);
  }

  @Test
  void onlyTheProbeUsesItsInternals() {
    noClasses()
        .that()
        .resideOutsideOfPackage(ROOT + "probe..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(ROOT + "probe.internal..")
        .check(MAIN);
  }

  @Test
  void theProbeNeedsOnlyTheJdkAndTheHistoryFormat() {
    classes()
        .that()
        .resideInAPackage(ROOT + "probe..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(ROOT + "probe..", ROOT + "history..", "java..", "org.jspecify..", "")
        .check(MAIN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"agent.hooks", "history", "oracle", "model", "os"})
  void aPartNeedsOnlyTheJdk(String part) {
    classes()
        .that()
        .resideInAPackage(ROOT + part + "..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(ROOT + part + "..", "java..", "org.jspecify..", "")
        .check(MAIN);
  }

  /** The JUnit extension brings all of the cluster but the server into its users' tests. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "org.apache.ratis",
        "org.rocksdb",
        "io.javalin",
        "io.prometheus",
        "org.bouncycastle"
      })
  void onlyTheServerUsesItsLibraries(String library) {
    noClasses()
        .that()
        .resideOutsideOfPackage(ROOT + "server..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library + "..")
        .check(MAIN);
  }

  @Test
  void theProductDoesNotUseTheOracle() {
    noClasses()
        .that()
        .resideOutsideOfPackages(packages("oracle properties audit"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages("oracle properties"))
        .check(MAIN);
  }

  @Test
  void theProbesOnlySocketIsTheLocalOneThatShowsItAlive() {
    noClasses()
        .that()
        .resideInAPackage(ROOT + "probe..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.net\\.(Inet|UR|http).*")
        .check(MAIN);
    noClasses()
        .that()
        .resideInAPackage(ROOT + "probe..")
        .and()
        .haveNameNotMatching(".*\\.LivenessSocket(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.(net\\..*|nio\\.channels\\..*(Socket|Datagram).*)")
        .check(MAIN);
  }

  @Test
  void detectionHasNoSocketsFilesThreadsClockOrChance() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("checker history"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..", "java.nio.channels..", "java.nio.file..", "java.util.concurrent..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(io\\.(RandomAccess)?File.*|lang\\.Thread.*|time\\.Clock|.*Random)")
        .orShould()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "it reads a clock or draws at random", ArchitectureTest::isImpure))
        .check(MAIN);
  }

  @Test
  void theLoadsServiceUsesOnlyTheProbesPublicApi() {
    noClasses()
        .that()
        .resideInAPackage(ROOT + "load.tidewater..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(ROOT + ".")
                .and(
                    DescribedPredicate.not(
                        resideInAnyPackage(ROOT + "load.tidewater..", ROOT + "probe"))))
        .check(MAIN);
  }

  private static boolean isImpure(JavaAccess<?> access) {
    return Set.of("nanoTime", "currentTimeMillis", "now", "random", "randomUUID")
            .contains(access.getName())
        && access.getTargetOwner().getPackageName().startsWith("java.");
  }

  private static String[] packages(String parts) {
    return Pattern.compile(" ")
        .splitAsStream(parts)
        .map(part -> ROOT + part + "..")
        .toArray(String[]::new);
  }
}
