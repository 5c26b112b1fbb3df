package io.cutwatch.benchmarks.checker;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunStart;
import io.cutwatch.shipper.RecordedHistory;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.wire.Address;
import io.cutwatch.benchmarks.checker.LockChanges.Change;
import io.cutwatch.benchmarks.checker.LockWatch.Match;
import io.cutwatch.model.Detection;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Plays a recording's lock watch at its own pace through Jet or through Cutwatch. Arguments: the
 * recording, its messages a second, and for Cutwatch the cluster and its nodes' process ids.
 */
final class JetRace {
  private static final String RUN = "race";

  private final Recording recording;
  private final double rate;
  private final List<byte[]> histories = new ArrayList<>();
  private final LockChanges locks;
  private final Map<String, Long> dueMicros = new HashMap<>();

  private JetRace(Path directory, double rate) throws Exception {
    this.rate = rate;
    recording = Recording.read(directory);
    for (int place = 0; place < recording.processes(); place++) {
      histories.add(Files.readAllBytes(Recording.history(directory, place)));
    }
    locks = new LockChanges(recording, histories);
    var watch = new LockWatch(locks.holders.size());
    byte[] one = new byte[Integer.BYTES * (LockWatch.WORDS_BEFORE_CLOCK + locks.holders.size())];
    for (Change change : locks.changes) {
      IntBuffer words = LockWatch.words(one);
      LockWatch.encode(change, words);
      for (Match match : watch.take(Arrays.copyOf(one, Integer.BYTES * words.position()))) {
        dueMicros.put(answer(match), change.micros());
      }
    }
    System.gc(); // So that neither entry pays for collecting what was made here.
  }

  public static void main(String[] args) throws Exception {
    var race = new JetRace(Path.of(args[0]), Double.parseDouble(args[1]));
    if (args.length == 2) {
      race.runJet();
    } else {
      race.runCutwatch(
          Arrays.stream(args[2].split(",")).map(Address::parse).toList(),
          Arrays.stream(args, 3, args.length).map(Long::valueOf).toList());
    }
  }

  private void runJet() throws Exception {
    try (var jet = new JetCluster()) {
      Heat[] heat = new Heat[1];
      jet.watch(locks.holders.size(), match -> heat[0].arrived(answer(match)));
      heat[0] = new Heat(dueMicros, jet.pids());
      jet.feed(locks, heat[0].beganNanos);
      heat[0].report("Jet", rate);
    }
  }

  @SuppressWarnings("try") // The subscription and the shipper only have to stay open.
  private void runCutwatch(List<Address> nodes, List<Long> pids) throws Exception {
    try (Debugger cluster = new ClusterClient(nodes)) {
      var watches = recording.watchesNamed(Pattern.compile("double-lock"));
      cluster.startRun(RUN, RunStart.onlyOn(RUN, recording.roster(), watches));
      var heat = new Heat(dueMicros, pids);
      List<Address> stores = nodes.stream().map(Address::store).toList();
      try (var following = cluster.follow(RUN, 0, one -> heat.arrived(answer(one.detection())));
          Shipper shipper = Shipper.ofRecorded(RUN, stores, null, RUN, paced(heat))) {
        heat.report("Cutwatch", rate);
      }
    }
  }

  private List<RecordedHistory> paced(Heat heat) {
    List<RecordedHistory> paced = new ArrayList<>();
    for (Recording.History history : recording.histories()) {
      int place = paced.size();
      paced.add(
          new RecordedHistory(
              history.id(),
              history.process(),
              histories.get(place),
              ofTheShipper -> recording.lengthAfter(place, heat.micros())));
    }
    return paced;
  }

  private String answer(Match match) {
    return answer(
        "" + match.key(),
        Stream.of(
            locks.holders.get(match.first()) + "#" + match.firstInterval(),
            locks.holders.get(match.second()) + "#" + match.secondInterval()));
  }

  private static String answer(Detection detection) {
    return answer(
        detection.bindings().get("account"),
        detection.cut().stream().map(entry -> entry.process() + "#" + entry.interval()));
  }

  private static String answer(String key, Stream<String> intervals) {
    return key + " " + intervals.sorted().toList();
  }
}
