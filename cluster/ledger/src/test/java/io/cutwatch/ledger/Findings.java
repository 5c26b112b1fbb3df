package io.cutwatch.ledger;

import io.cutwatch.ledger.Command.RecordDetections;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Made-up detections, each a function of its number. */
public final class Findings {
  private static final int PIECE_BYTES = 64 << 10;

  private Findings() {}

  /** Commits them in their order, in pieces as a checker would. */
  public static CompletableFuture<Void> record(
      Ledger ledger, String run, long watchId, List<Detection> detections) {
    List<List<Encoded>> pieces = new ArrayList<>();
    int bytes = PIECE_BYTES;
    for (Detection detection : detections) {
      if (bytes >= PIECE_BYTES) {
        pieces.add(new ArrayList<>());
        bytes = 0;
      }
      Encoded encoded = Encoded.of(detection);
      pieces.get(pieces.size() - 1).add(encoded);
      bytes += encoded.bytes().length;
    }
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (List<Encoded> piece : pieces) {
      done = done.thenCompose(unused -> ledger.submit(new RecordDetections(run, watchId, piece)));
    }
    return done;
  }

  public static List<Detection> range(String watch, long from, long to) {
    return LongStream.range(from, to).mapToObj(n -> of(watch, n, 2, true)).toList();
  }

  public static Detection of(String watch, long number, int processes, boolean clocks) {
    var random = new Random(number);
    String instance = "%016x%016x".formatted(random.nextLong(), random.nextLong());
    List<CutEntry> cut = new ArrayList<>();
    for (int i = 0; i < processes; i++) {
      Map<String, Long> clock = clocks ? clock(random, processes) : Map.of();
      long micros = 1_800_000_000_000_000L + random.nextInt();
      String history = "%012x".formatted(i);
      cut.add(
          new CutEntry(
              "replica-" + i,
              history,
              number,
              7,
              9,
              clock,
              false,
              false,
              false,
              micros,
              micros + 5,
              null,
              0));
    }
    Map<String, Long> join = clocks ? null : clock(random, processes);
    return new Detection(watch, instance, Map.of("key", "" + number), cut, join, true, List.of());
  }

  private static Map<String, Long> clock(Random random, int processes) {
    Map<String, Long> clock = new LinkedHashMap<>();
    for (int i = 0; i < processes; i++) {
      clock.put("replica-" + i, (long) random.nextInt(100_000_000));
    }
    return clock;
  }
}
