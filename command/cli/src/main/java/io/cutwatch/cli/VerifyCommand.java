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
import java.util.ArrayList;
import java.util.Iterator;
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

  /** The histories are read anew for each batch, so a batch is as large as memory easily allows. */
  private static final int BATCH_CLOCK_ENTRIES = 300_000;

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
      List<Reported> batch = batchAfter(debugger, 0);
      if (batch.isEmpty()) {
        Terminal.tell("there is no detection to verify");
      }
      while (!batch.isEmpty()) {
        verify(debugger, batch);
        batch = batchAfter(debugger, batch.get(batch.size() - 1).sequence());
      }
    }
    return status;
  }

  private List<Reported> batchAfter(Debugger debugger, long sequence) {
    List<Reported> batch = new ArrayList<>();
    long after = sequence;
    for (long entries = 0; entries < BATCH_CLOCK_ENTRIES; ) {
      List<Reported> page = debugger.detections(run, watch, after, PAGE);
      if (page.isEmpty()) {
        break;
      }
      batch.addAll(page);
      after = page.get(page.size() - 1).sequence();
      entries +=
          page.stream()
              .flatMap(reported -> reported.detection().cut().stream())
              .mapToLong(entry -> 1 + entry.clock().size())
              .sum();
    }
    return batch;
  }

  private void verify(Debugger debugger, List<Reported> detections) {
    Iterator<Verification> results = new Proofs(debugger, run).verify(detections).iterator();
    for (Reported reported : detections) {
      Verification verification = results.next();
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
