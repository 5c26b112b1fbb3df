package io.cutwatch.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.audit.Scenario.Kind;
import io.cutwatch.os.Directories;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Plays scenarios against real processes, and prints which promises each one kept. */
@Command(name = "testing/audit/run", description = "Checks the promises while real processes fail.")
public final class Audit implements Callable<Integer> {
  /** Set by the script, once it has put this process in namespaces of its own. */
  static final boolean ISOLATED = Boolean.getBoolean("audit.isolated");

  record Outcome(String figures, List<String> breaches, @Nullable KnownIssue knownIssue) {
    List<String> surprises() {
      return knownIssue == null ? breaches : knownIssue.surprises(breaches);
    }
  }

  private enum Result {
    PASS,
    KNOWN,
    FAIL
  }

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  @Option(names = "--seed", description = "Picks the traffic, the victims and the moments.")
  long seed = new Random().nextInt(1_000_000);

  @Option(names = "--stamps", split = ",", description = "Default: direct,vector.")
  List<String> stamps = List.of("direct", "vector");

  @Option(names = "--jobs", description = "Scenarios at a time, of four cores each. Default: 1.")
  int jobs = 1;

  @Parameters(paramLabel = "SCENARIO", description = "Default: all but the long ones.")
  List<String> names =
      Scenario.ALL.stream().filter(s -> s.kind() != Kind.LONG).map(Scenario::name).toList();

  private final Witness witness = new Witness();

  public static void main(String[] args) {
    System.exit(new CommandLine(new Audit()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    System.out.println("seed " + seed);
    Instant began = Instant.now();
    witness.start();
    Semaphore slots = new Semaphore(jobs, true);
    List<Callable<Result>> plays = new ArrayList<>();
    for (Scenario scenario : names.stream().map(Scenario::named).toList()) {
      if (scenario.kind() == Kind.ISOLATED && !ISOLATED) {
        System.out.println("SKIP " + scenario.name() + ": it needs root");
      } else if (scenario.kind() == Kind.UPGRADE && Upgrade.RELEASE == null) {
        System.out.println("SKIP " + scenario.name() + ": it needs AUDIT_RELEASE");
      } else if (scenario.kind() == Kind.OLD_STAMPS && !Upgrade.hasOldStamps()) {
        System.out.println("SKIP " + scenario.name() + ": it needs an AUDIT_RELEASE before 0.3.0");
      } else {
        // Whole vector stamps of 600 processes would take about 18 cores at the full rate.
        stamps.stream()
            .filter(kind -> kind.equals("direct") || !scenario.shape().isAtFullRate())
            .forEach(kind -> plays.add(() -> playInTurn(scenario, kind, slots)));
      }
    }
    ExecutorService pool = Executors.newFixedThreadPool(jobs);
    List<Result> results = new ArrayList<>();
    for (Future<Result> result : pool.invokeAll(plays)) {
      results.add(result.get());
    }
    System.out.println("the witness saw " + witness.stallsSince(began));
    System.out.printf(
        "%d of %d passed, and %d showed a known issue%n",
        Collections.frequency(results, Result.PASS),
        plays.size(),
        Collections.frequency(results, Result.KNOWN));
    return results.contains(Result.FAIL) ? 1 : 0;
  }

  static Outcome play(Scenario scenario, Path directory, long seed, String stamps, boolean timed)
      throws Exception {
    Stage stage =
        new Stage(directory, scenario.shape(), seed, stamps, scenario.kind() == Kind.ENCRYPTED);
    try {
      scenario.script().play(stage);
      return new Outcome(
          stage.conclude(), stage.findings.breaches(timed), stage.expected.knownIssue);
    } catch (AssertionError stuck) {
      stage.cluster.dumpThreads();
      stage.cluster.saveStatuses();
      throw stuck;
    } finally {
      stage.stopEverything();
    }
  }

  /** A scenario at the full rate counts as two jobs. */
  private Result playInTurn(Scenario scenario, String kind, Semaphore slots) throws Exception {
    int needed = Math.min(jobs, scenario.shape().isAtFullRate() ? 2 : 1);
    slots.acquire(needed);
    try {
      return playAndPrint(scenario, kind);
    } finally {
      slots.release(needed);
    }
  }

  private Result playAndPrint(Scenario scenario, String kind) throws Exception {
    Path directory = Files.createTempDirectory("cutwatch-audit-" + scenario.name() + "-");
    Instant began = Instant.now();
    Outcome outcome;
    try {
      outcome = play(scenario, directory, seed, kind, true);
    } catch (Exception | AssertionError e) {
      e.printStackTrace(new PrintStream(directory.resolve("failure.log").toFile(), UTF_8));
      outcome = new Outcome("did not end", List.of(e.toString()), null);
    }
    KnownIssue issue = outcome.knownIssue();
    Result result =
        !outcome.surprises().isEmpty() ? Result.FAIL : issue == null ? Result.PASS : Result.KNOWN;
    StringBuilder text = new StringBuilder(result + " ");
    text.append(scenario.name() + " " + kind);
    text.append(
        " in " + Duration.between(began, Instant.now()).toSeconds() + " s: " + outcome.figures());
    outcome.breaches().forEach(breach -> text.append("\n    ").append(breach));
    if (issue != null) {
      text.append("\n    expected to break " + issue.broken() + ", since " + issue.why());
    }
    if (result != Result.FAIL) {
      Directories.deleteTree(directory);
    } else {
      text.append("\n    meanwhile the witness saw ").append(witness.stallsSince(began));
      text.append("\n    the record, diaries and logs are in ").append(directory);
    }
    System.out.println(text);
    return result;
  }
}
