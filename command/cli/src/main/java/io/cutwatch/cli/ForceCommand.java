package io.cutwatch.cli;

import io.cutwatch.api.LedgerClient;
import io.cutwatch.api.LedgerOutlook;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.CredentialOption;
import io.cutwatch.cli.options.PatienceOption;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "force",
    description =
        "Make a ledger that has no majority go on from the disks of these running nodes, as after a"
            + " restore or the loss of most voters. It first shows what that gives up.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch cluster force db1:7400 db2:7400",
      "  cutwatch cluster force db1:7400 db2:7400 --accept-loss"
    })
final class ForceCommand implements Callable<Integer> {
  private static final Duration LOOK = Duration.ofMillis(200);
  private static final Duration VOTERS_WAIT = Duration.ofSeconds(15);

  @Parameters(
      paramLabel = "HOST:PORT",
      arity = "1..*",
      split = ",",
      description = "The nodes whose disks are the best that is left.")
  List<String> nodes = List.of();

  @Option(names = "--accept-loss", description = "Go on. Without it, nothing is changed.")
  boolean acceptLoss;

  @Mixin CredentialOption credential = new CredentialOption();
  @Mixin PatienceOption patience = new PatienceOption();

  @Override
  public Integer call() throws InterruptedException {
    Map<Address, LedgerOutlook> outlooks = new LinkedHashMap<>();
    nodes.stream()
        .map(Address::parse)
        .toList()
        .forEach(node -> outlooks.put(node, connect(node).outlook()));
    if (outlooks.values().stream().anyMatch(LedgerOutlook::hasMajority)) {
      Terminal.tell("the ledger has a majority, so nothing needs to be forced");
      return ExitStatus.OK;
    }
    outlooks.forEach((node, outlook) -> describe(node, outlook).forEach(Terminal::printLine));
    LedgerOutlook best =
        LedgerOutlook.best(outlooks.values())
            .orElseThrow(
                () ->
                    new BadInputException(
                        "none of these nodes has a voter's ledger to go on from"));
    LedgerOutlook.Log log = Objects.requireNonNull(best.log());
    if (outlooks.size() > 1) {
      Terminal.printLine("They go on from the log of " + best.address() + ", which is the best.");
    }
    if (!acceptLoss) {
      throw new BadInputException(
          "nothing was changed. To give that up and go on, add --accept-loss");
    }
    long era = LedgerOutlook.eraOf(outlooks.values());
    // The best is told last, so that the others wait for it by the time that it goes on.
    outlooks.entrySet().stream()
        .sorted(Comparator.comparing(node -> node.getValue().equals(best)))
        .forEach(node -> connect(node.getKey()).force(best.address(), log, era));
    awaitMajority(outlooks.keySet());
    Terminal.tell("the ledger has a majority again");
    return ExitStatus.OK;
  }

  static List<String> describe(Address node, LedgerOutlook outlook) {
    LedgerOutlook.Log own = outlook.log();
    if (own == null) {
      return List.of(node + " has no voter's ledger, and will copy the others'.");
    }
    if (own.index() < 0) {
      return List.of(
          node
              + " has a log that is empty or damaged. If it lacks only its list of voters, it would"
              + " take the one that it last heard of, and give up any commit that it has missed.");
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s has the log up to entry %d. Any later commit (a run, a watch, a detection or a verdict) that no voting node has is given up."
            .formatted(node, own.index()));
    if (outlook.knownCommitted() > own.index()) {
      lines.add(
          "  Entries %d to %d are known to have been committed, and it lacks them."
              .formatted(own.index() + 1, outlook.knownCommitted()));
    }
    outlook
        .otherVoters()
        .forEach(voter -> lines.add("  " + voter.address() + " " + describe(voter, own)));
    return lines;
  }

  private static String describe(LedgerOutlook.Voter voter, LedgerOutlook.Log own) {
    LedgerOutlook.Log log = voter.log();
    if (log == null) {
      return voter.answers()
          ? "has lost its log, which may have had later commits."
          : "is silent, and may have later commits.";
    }
    return log.isAheadOf(own)
        ? "has a later log, up to entry " + log.index() + ", which is kept only if it votes."
        : "has nothing later.";
  }

  /** Voters wait some seconds for each other, so the time allowed comes on top of that. */
  private void awaitMajority(Set<Address> forced) throws InterruptedException {
    long deadline = System.nanoTime() + patience.duration.plus(VOTERS_WAIT).toNanos();
    while (true) {
      List<String> waits = new ArrayList<>();
      for (Address node : forced) {
        LedgerOutlook now = connect(node).outlook();
        if (now.hasMajority()) {
          return;
        }
        waits.add(node + " waits for " + now.waitingFor());
      }
      if (System.nanoTime() - deadline > 0) {
        throw new BadInputException(
            "there is no majority yet: "
                + String.join("; ", waits)
                + ". A node stays forced until it votes or is restarted");
      }
      Thread.sleep(LOOK.toMillis());
    }
  }

  private LedgerClient connect(Address node) {
    return new LedgerClient(node, credential.load(), patience.duration);
  }
}
