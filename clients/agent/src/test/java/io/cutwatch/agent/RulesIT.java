package io.cutwatch.agent;

import static io.cutwatch.agent.Outcomes.gaps;
import static io.cutwatch.agent.Outcomes.keys;
import static io.cutwatch.agent.Outcomes.report;
import static io.cutwatch.agent.Outcomes.watching;
import static io.cutwatch.api.Verdict.DETECTED;
import static io.cutwatch.api.Verdict.INCOMPLETE;
import static io.cutwatch.api.Verdict.NEVER_HELD;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.junit.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import program.Bank;

@Timeout(120)
class RulesIT {
  private static final String UNKNOWN = "a match depends on a flag whose value was not known";

  @TempDir Path directory;

  private Path rules(String text) throws IOException {
    return Files.writeString(directory.resolve("rules.yaml"), "rules:\n" + text);
  }

  @Test
  void aMethodsEntryReturnAndThrowGiveKeysFromArgumentsResultsAndFields() throws Exception {
    Path rules =
        rules(
            """
            - {mark: began, entry: program.Bank.pay, key: $1.account, if: $1.amount() >= 10}
            - {mark: paid, return: program.Bank.pay, key: $result}
            - {mark: failed, throw: program.Bank.pay, key: $thrown.getMessage()}
            - {mark: ended, exit: program.Bank.pay, key: [$this.log.size(), $1.earlier.account]}
            - {mark: hired, return: program.Bank$Teller.new, key: $2}
            """);
    String[] watches = {
      "began[$k]@p", "paid[$k]@p", "failed[$k]@p", "ended[$k,null]@p", "hired[$k]@p"
    };
    try (TestRun run = watching(watches);
        Jvm bank = Jvm.of(run, "p", rules, Bank.class)) {
      assertThat(bank.ask("pay cy -1")).isEqualTo("java.lang.IllegalArgumentException: negative");
      bank.does("pay al 5", "pay bo 10", "hire di").exit();
      assertThat(keys(run, watches[0])).containsExactly("bo");
      assertThat(keys(run, watches[1])).containsExactlyInAnyOrder("paid-al", "paid-bo");
      assertThat(keys(run, watches[2])).containsExactly("negative");
      assertThat(keys(run, watches[3])).containsExactlyInAnyOrder("0", "1", "2");
      assertThat(keys(run, watches[4])).containsExactly("di");
      assertThat(bank.errors()).isEmpty();
    }
  }

  @Test
  void writesOfFieldsRaiseAndLowerFlagsAndSetGauges() throws Exception {
    Path rules =
        rules(
            """
            - {raise: leads, write: program.Bank.role, if: $value == LEADER, key: $this.term}
            - {lower: leads, write: program.Bank.role, if: $value != LEADER, key: $this.term}
            - {gauge: term, write: program.Bank.term, value: $value}
            - {clear: term, entry: program.Bank.pay}
            - {mark: rate, write: program.Bank.rate, key: $value}
            - {mark: inner, write: program.Bank$Teller.this$0}
            """);
    String[] watches = {
      "leads[$k]@p",
      "leads[$k]@p AND term@p > 7",
      "rate[$k]@p",
      "rate[$k]@p AND term@p > 0",
      "inner@p"
    };
    try (TestRun run = watching(watches);
        Jvm bank = Jvm.of(run, "p", rules, Bank.class)) {
      bank.does("term 7", "become LEADER", "become FOLLOWER", "term 5000000000", "become LEADER");
      bank.does("rate 0.5", "pay al 1", "rate 1.5", "hire di").exit();
      assertThat(keys(run, watches[0])).containsExactlyInAnyOrder("7", "5000000000");
      assertThat(keys(run, watches[1])).containsExactly("5000000000");
      assertThat(keys(run, watches[2])).containsExactlyInAnyOrder("0.5", "1.5");
      assertThat(keys(run, watches[3])).containsExactly("0.5");
      assertThat(report(run, watches[4]).verdict()).isEqualTo(DETECTED);
    }
  }

  @Test
  void aHoldLastsForACallOrUntilItsRelease() throws Exception {
    Path rules =
        rules(
            """
            - {hold: auditing, during: program.Bank.audit, key: $2}
            - {hold: locked, return: program.Bank.lock(int), key: $1}
            - {release: locked, entry: program.Bank.unlock, key: $1}
            """);
    String[] watches = {"AT LEAST 2 HOLDS auditing[$k]@p", "AT LEAST 2 HOLDS locked[$k]@p"};
    try (TestRun run = watching(watches);
        Jvm bank = Jvm.of(run, "p", rules, Bank.class)) {
      bank.does("audit 1 al", "audit 1 al", "audit 2 bo");
      bank.does("unlock 1", "lock 1", "unlock 1", "lock 1", "lock 2", "lock 2").exit();
      assertThat(keys(run, watches[0])).containsExactly("bo");
      assertThat(keys(run, watches[1])).containsExactly("2");
    }
  }

  @Test
  void aMethodThatAPathCallsSetsOffNoRule() throws Exception {
    Path rules = rules("- {mark: asked, entry: program.Bank.term, key: $this.term()}");
    try (TestRun run = watching("TWICE asked[$k]@p");
        Jvm bank = Jvm.of(run, "p", rules, Bank.class)) {
      bank.does("ask").exit();
      assertThat(report(run, "TWICE asked[$k]@p").verdict()).isEqualTo(NEVER_HELD);
    }
  }

  /** Another process has declared each flag, so only the failure stands in the way. */
  @Test
  void aRuleThatFailsIsAGapOfItsFlagAlone() throws Exception {
    var failures = new HashMap<String, String>();
    failures.put(
        "entry: program.Bank$Branch.pay",
        "program.Bank$Branch declares no method pay, but inherits one from program.Bank,");
    failures.put("write: program.Bank.visits", "program.Bank.visits is an atomic");
    failures.putAll(
        Map.of(
            "entry: program.Bank.pai", "program.Bank declares no method pai",
            "entry: program.Bank.lock", "program.Bank.lock must be written as lock(int) or lock(",
            "entry: program.Bnak.pay", "there is no class program.Bnak",
            "write: program.Bank.rol", "program.Bank declares no field rol",
            "write: program.Bank.ticks", "program.Bank.ticks is written through a handle",
            "entry: program.Bank.pay, if: $2", "program.Bank.pay has no argument $2",
            "return: program.Bank.audit, if: $result", "program.Bank.audit has no $result",
            "entry: program.Bank.pay, if: $1.sum > 0", "program.Bank$Transfer has no sum",
            "entry: program.Bank.pay, if: $this.role == LEADING", "$this.role can never be LEADING",
            "entry: program.Bank.pay, if: $this.log.iterator().next()",
                "a method of its path threw"));
    List<String> lowerings = List.copyOf(failures.keySet());
    var text = new StringBuilder();
    String[] watches = new String[lowerings.size() + 1];
    for (int i = 0; i < lowerings.size(); i++) {
      text.append("- {raise: f%d, entry: program.Bank.unlock}\n".formatted(i));
      text.append("- {lower: f%d, %s}\n".formatted(i, lowerings.get(i)));
      watches[i] = "f" + i + "@p AND late@p";
    }
    text.append(
        "- {raise: late, entry: program.Bank.audit}\n- {raise: idle, entry: program.Bank.term}");
    watches[lowerings.size()] = "idle@p";
    try (TestRun run = watching(watches);
        Jvm bank = Jvm.of(run, "p", rules(text.toString()), Bank.class)) {
      bank.does("unlock 1", "pay al 1", "unlock 1", "audit 1 al").exit();
      for (int i = 0; i < lowerings.size(); i++) {
        run.probe("other").flag("f" + i);
      }
      for (int i = 0; i < lowerings.size(); i++) {
        assertThat(bank.errors())
            .contains("rules.yaml:" + (3 + 2 * i) + ": " + failures.get(lowerings.get(i)));
        assertThat(report(run, watches[i]).verdict()).isEqualTo(INCOMPLETE);
        assertThat(gaps(run, watches[i]))
            .containsExactly("a rule of the agent for f" + i + " has failed", UNKNOWN);
      }
      assertThat(report(run, "idle@p").verdict()).isEqualTo(NEVER_HELD);
    }
  }

  @Test
  void aFlagOrAGaugeWhoseRuleHasFailedMakesNoMatchUnderNot() throws Exception {
    Path rules =
        rules(
            """
            - {raise: locked, entry: program.Bank.lock(int)}
            - {lower: locked, entry: program.Bank.pay, if: $1.sum > 0}
            - {gauge: sum, entry: program.Bank.pay, value: $1.account}
            - {raise: idle, entry: program.Bank.term}
            - {raise: auditing, entry: program.Bank.audit}
            """);
    List<String> unknown =
        List.of(
            "auditing@p AND NOT locked@p",
            "auditing@$a AND NOT locked@$a",
            "auditing@p AND AT MOST 0 locked@p*",
            "auditing@p AND NOT sum@p > 0");
    String known = "auditing@p AND NOT idle@p";
    try (TestRun run =
            watching(Stream.concat(unknown.stream(), Stream.of(known)).toArray(String[]::new));
        Jvm bank = Jvm.of(run, "p", rules, Bank.class)) {
      bank.does("lock 1", "pay 3 1", "pay al 1", "audit 1 al").exit();
      for (String watch : unknown) {
        assertThat(report(run, watch).verdict()).as(watch).isEqualTo(INCOMPLETE);
      }
      assertThat(report(run, known).verdict()).isEqualTo(DETECTED);
    }
  }

  @Test
  void aKeyWithNoTextOfItsOwnIsAGap() throws Exception {
    Path rules = rules("- {mark: paid, entry: program.Bank.pay, key: $this}");
    try (TestRun run = watching("TWICE paid[$k]@p");
        Jvm bank = Jvm.of(run, "p", rules, Bank.class)) {
      bank.does("pay al 1").exit();
      assertThat(bank.errors()).contains("$this is no key, since program.Bank$Branch has no");
      assertThat(report(run, "TWICE paid[$k]@p").verdict()).isEqualTo(INCOMPLETE);
    }
  }

  @Test
  void aGaugeWhoseValueIsNoNumberIsAGap() throws Exception {
    Path rules = rules("- {gauge: sum, entry: program.Bank.pay, value: $1.account}");
    try (TestRun run = watching("sum@p > 5", "limit@q < sum@p");
        Jvm bank = Jvm.of(run, "p", rules, Bank.class)) {
      bank.does("pay 3 1", "pay al 1").exit();
      run.probe("q").gauge("limit").set(5);
      for (String watch : List.of("sum@p > 5", "limit@q < sum@p")) {
        assertThat(gaps(run, watch))
            .startsWith("a rule of the agent for sum has failed")
            .isSubsetOf("a rule of the agent for sum has failed", UNKNOWN);
      }
    }
  }

  @Test
  void aRuleBindsToAClassOfAnotherLoaderAndIsAGapIfThatNeverComes() throws Exception {
    Path source = directory.resolve("Plugin.java");
    Files.writeString(
        source, "package plugin; public class Plugin { public static void start() {} }");
    ToolProvider.getSystemJavaCompiler()
        .run(null, null, null, "-d", directory.toString(), source.toString());
    Path rules =
        rules(
            """
            - {raise: started, entry: plugin.Plugin.start}
            - {raise: missing, entry: plugin.Missing.start}
            """);
    try (TestRun run = watching("started@p", "missing@p");
        Jvm bank = Jvm.of(run, "p", rules, Bank.class)) {
      bank.does("plugin " + directory.toUri()).exit();
      assertThat(report(run, "started@p").verdict()).isEqualTo(DETECTED);
      assertThat(report(run, "missing@p").verdict()).isEqualTo(INCOMPLETE);
      assertThat(bank.errors()).endsWith("rules.yaml:3: this JVM had no class plugin.Missing\n");
    }
  }

  @Test
  void aMistakeInTheFileStopsTheJvmUnlessThereIsNoRun() throws Exception {
    Path rules = rules("- raise: up\n  entyr: program.Bank.pay");
    try (TestRun run = watching("up@p");
        Jvm inRun = Jvm.of(run, "p", rules, Bank.class);
        Jvm outside = new Jvm(Jvm.OWN_JDK, Map.of(), rules, Bank.class.getName())) {
      assertThat(inRun.exit()).isEqualTo(CheckRules.BAD_INPUT);
      assertThat(inRun.errors())
          .startsWith("cutwatch-agent: " + rules + ":3: a rule has no `entyr`");
      assertThat(outside.does("pay al 1").exit()).isZero();
    }
  }

  @Test
  void aJvmWithNoGivenNameKeepsItsOwnAcrossARestart() throws Exception {
    Path rules = rules("- {mark: up, entry: program.Bank.pay, key: $1.account}");
    try (TestRun run = watching("up[$k]@$p")) {
      for (String[] life : new String[][] {{"first", "a"}, {"again", "a"}, {"peer", "b"}}) {
        try (var bank =
            new Jvm(Jvm.OWN_JDK, run.environment(), rules, Bank.class.getName(), life[1])) {
          bank.does("pay " + life[0] + " 1").exit();
        }
      }
      Map<String, String> names = new HashMap<>();
      report(run, "up[$k]@$p")
          .detections()
          .forEach(
              each ->
                  names.put(
                      each.detection().bindings().get("k"), each.detection().bindings().get("p")));
      assertThat(names.get("first")).matches("Bank-[0-9a-f]{6}").isEqualTo(names.get("again"));
      assertThat(names.get("peer")).isNotNull().isNotEqualTo(names.get("first"));
    }
  }

  @Test
  void itsJarHasNoClassThatAProgramCouldHaveToo() throws IOException {
    try (var jar = new JarFile(System.getProperty("cutwatch.agent"))) {
      assertThat(jar.stream().map(JarEntry::getName).filter(name -> name.endsWith(".class")))
          .allMatch(
              name ->
                  name.startsWith("io/cutwatch/agent/") || name.startsWith("java/lang/Cutwatch"));
    }
  }
}
