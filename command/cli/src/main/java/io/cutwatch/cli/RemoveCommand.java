package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Shortage;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description =
        "As `leave`, for a node that is gone for good with the only copies of some history. It prints"
            + " what would be lost, and goes on only with --accept-loss.",
    footerHeading = "%nExample:%n",
    footer = "  cutwatch cluster remove db3:7400 --accept-loss")
final class RemoveCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HOST:PORT", description = "The node, as `status` names it.")
  String node;

  @Option(
      names = "--accept-loss",
      description = "Give up what it prints, for good. The runs get gaps.")
  boolean acceptLoss;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    Address address = Address.parse(node);
    try (Debugger debugger = cluster.connect()) {
      try {
        debugger.removeMember(address);
        Terminal.tell("nothing was lost");
      } catch (BadInputException refusal) {
        giveUp(debugger, address, shortageBehind(refusal, debugger, address));
        debugger.removeMember(address);
      }
    }
    return ExitStatus.OK;
  }

  /** Throws the refusal if no loss would overcome it, as when the ledger needs the node's vote. */
  private static Shortage shortageBehind(
      BadInputException refusal, Debugger debugger, Address node) {
    if (!String.valueOf(refusal.getMessage()).contains(Shortage.REFUSAL)) {
      throw refusal;
    }
    return debugger.shortage(node);
  }

  private void giveUp(Debugger debugger, Address address, Shortage shortage) {
    if (shortage.losesNothing()) {
      return;
    }
    shortage.lines().forEach(Terminal::printLine);
    if (!acceptLoss) {
      throw new BadInputException(
          "that would be lost%s. Nothing was given up; add --accept-loss to go on"
              .formatted(
                  shortage.silentNodes().isEmpty()
                      ? ""
                      : ", unless it is on " + String.join(" or ", shortage.silentNodes())));
    }
    debugger.acceptLoss(address, shortage);
    Terminal.tell("that is given up, and is a gap in the runs' reports");
  }
}
