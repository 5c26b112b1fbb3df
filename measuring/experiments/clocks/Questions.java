package io.cutwatch.benchmarks.checker;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes a recording's questions and their answers, shipment by shipment, as ints. Argument: its
 * directory.
 *
 * <p>{@code locks}: whether a key's new holder follows the last one's end. The simulated service
 * knows the answer. {@code all}: the elimination for {@code ALL idle@*}, as a {@link Cut} runs it.
 */
public final class Questions {
  static final int SHIPMENT = 0;
  static final int FOLLOWS = 1;
  static final int EXPECT = 2;
  static final int ADD = 3;
  static final int CUT_FOLLOWS = 4;

  private static final class Interval {
    final int process;
    final int key;
    final int start;
    int end;

    Interval(int process, int key, int start) {
      this.process = process;
      this.key = key;
      this.start = start;
    }
  }

  private final IntStream.Builder locks = IntStream.builder();
  private final IntStream.Builder all = IntStream.builder();
  private final Set<Integer> planted;
  private final Receives receives;
  private final List<Interval> rises = new ArrayList<>();
  private final Map<List<Integer>, Interval> held = new HashMap<>();
  private final Map<Integer, Interval> lastHolders = new HashMap<>();
  private final List<ArrayDeque<Interval>> idle = new ArrayList<>();
  private final Cut cut;
  private final int[] added;

  private Questions(Recording recording, Histories histories) {
    planted =
        recording.expected().stream()
            .map(detection -> Integer.valueOf(detection.split(" ")[1]))
            .collect(Collectors.toSet());
    receives = new Receives(histories);
    cut = new Cut(receives);
    added = new int[receives.processes];
    while (idle.size() < receives.processes) {
      idle.add(new ArrayDeque<>());
    }
    for (int[] lengths : recording.lengths()) {
      locks.add(SHIPMENT);
      all.add(SHIPMENT);
      receives.read(lengths, this::take);
      askAboutLocks();
      eliminate();
    }
  }

  public static void main(String[] args) throws IOException, ClassNotFoundException {
    Path directory = Path.of(args[0]);
    Recording recording = Recording.read(directory);
    Questions questions = new Questions(recording, new Histories(directory, recording.processes()));
    write(questions.locks, directory.resolve("locks"));
    write(questions.all, directory.resolve("all"));
  }

  private static void write(IntStream.Builder questions, Path file) throws IOException {
    int[] words = questions.build().toArray();
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * words.length);
    bytes.asIntBuffer().put(words);
    Files.write(file, bytes.array());
  }

  private void take(int process, int type, HistoryDecoder record) {
    int time = (int) record.time();
    int key = (int) record.keyNumber();
    switch (type) {
      case HistoryFormat.RAISE_KEY -> {
        Interval interval = new Interval(process, key, time);
        held.put(List.of(process, key), interval);
        rises.add(interval);
      }
      case HistoryFormat.LOWER_KEY -> held.remove(List.of(process, key)).end = time;
      case HistoryFormat.RAISE -> {
        idle.get(process).add(new Interval(process, 0, time));
        all.add(EXPECT).add(process).add(time);
      }
      case HistoryFormat.LOWER -> idle.get(process).getLast().end = time;
      default -> {}
    }
  }

  private void askAboutLocks() {
    rises.sort(Comparator.comparingInt(rise -> rise.start));
    for (Interval rise : rises) {
      Interval last = lastHolders.put(rise.key, rise);
      if (last != null && last.end > 0 && last.process != rise.process) {
        locks.add(FOLLOWS).add(rise.key).add(rise.process).add(rise.start);
        locks.add(last.process).add(last.end).add(planted.contains(rise.key) ? 0 : 1);
      }
    }
    rises.clear();
  }

  /** One pass, oldest end first. */
  private void eliminate() {
    PriorityQueue<Interval> closed = new PriorityQueue<>(Comparator.comparingInt(i -> i.end));
    for (int process = 0; process < added.length; process++) {
      findHead(process, closed);
    }
    for (Interval head = closed.poll(); head != null; head = closed.poll()) {
      boolean dropped = cut.reached(head.process) >= head.end;
      all.add(CUT_FOLLOWS).add(head.process).add(head.end).add(dropped ? 1 : 0);
      if (dropped) {
        idle.get(head.process).remove();
        findHead(head.process, closed);
      }
    }
  }

  private void findHead(int process, PriorityQueue<Interval> closed) {
    Interval head = idle.get(process).peek();
    int start = head == null ? receives.known(process) : head.start;
    if (start > added[process]) {
      added[process] = start;
      cut.add(process, start);
      all.add(ADD).add(process).add(start);
    }
    if (head != null && head.end > 0) {
      closed.add(head);
    }
  }
}
