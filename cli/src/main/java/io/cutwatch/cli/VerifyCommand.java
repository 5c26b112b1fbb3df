package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Reported;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.verify.Verification;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Recheck the proofs of detections against the stored histories, without the checkers.",
      "Exits with 0 if all are verified, 3 if history that one needs is missing, and 4 if one is"
          + " refuted."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  cutwatch verify nightly-41", "  cutwatch verify nightly-41 --detection 17"})
final class VerifyCommand implements Callable<Integer> {
  private static final int PAGE = 1_000;

  @Parameters(paramLabel = "RUN", converter = NameConverter.class)
  String run;

  @Option(
      names = "--watch",
      converter = NameConverter.class,
      paramLabel = "NAME",
      description = "Only this watch's detections.")
  @Nullable String watch;

  @Option(names = "--detection", paramLabel = "N", description = "Only the one with this number.")
  @Nullable Long number;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  @Mixin ClusterOptions cluster;

  record Result(long sequence, String watch, Verification.Outcome outcome, String reason) {}

  private int status = ExitStatus.OK;

  @Override
  public Integer call() throws IOException {
    if (watch != null && number != null) {
      throw new BadInputException("give either --watch or --detection");
    }
    try (Debugger debugger = cluster.connect()) {
      if (number != null) {
        verify(debugger, List.of(Proofs.detection(debugger, run, number)));
        return status;
      }
      List<Reported> page = debugger.detections(run, watch, 0, PAGE);
      if (page.isEmpty()) {
        Terminal.tell("there is no detection to verify");
      }
      while (!page.isEmpty()) {
        verify(debugger, page);
        page = debugger.detections(run, watch, page.get(page.size() - 1).sequence(), PAGE);
      }
    }
    return status;
  }

  private void verify(Debugger debugger, List<Reported> detections) {
    Proofs proofs = new Proofs(debugger, run);
    for (Reported reported : detections) {
      Verification verification = proofs.verify(reported.detection());
      print(
          new Result(
              reported.sequence(),
              reported.detection().watch(),
              verification.outcome(),
              verification.reason()));
      status =
          switch (verification.outcome()) {
            case VERIFIED -> status;
            case UNPROVEN -> Math.max(status, ExitStatus.INCOMPLETE);
            case REFUTED -> ExitStatus.FAILED;
          };
    }
  }

  private void print(Result result) {
    if (json) {
      Terminal.printJson(result);
    } else {
      Terminal.printLine(
          "Detection %d of %s: %s (%s)"
              .formatted(
                  result.sequence(),
                  result.watch(),
                  result.outcome().name().toLowerCase(Locale.ROOT),
                  result.reason()));
    }
  }
}
