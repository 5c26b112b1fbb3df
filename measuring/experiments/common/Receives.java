package io.cutwatch.benchmarks.checker;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import java.util.Arrays;

/**
 * The rivals' index: every receive of the run, in the heap, with 32-bit times. The product may do
 * neither, so this favours the rivals' speed.
 */
final class Receives {
  interface Listener {
    void record(int process, int type, HistoryDecoder record);
  }

  interface Visitor {
    void receive(int process, int at, int sender, int sentAt);
  }

  private static final int PAGE_BITS = 8;
  private static final int PAGE = 1 << PAGE_BITS;

  final int processes;
  private final Histories histories;
  private final HistoryDecoder[] decoders;
  private final int[] offsets;
  private final int[][] peers;
  private final int[] peerCounts;
  private final int[][][] pages;
  private final int[] counts;
  private final int[] visited;
  private final int[] nextAt;
  private byte[] buffer = {};

  Receives(Histories histories) {
    this.histories = histories;
    processes = histories.count();
    decoders = new HistoryDecoder[processes];
    Arrays.setAll(decoders, process -> new HistoryDecoder());
    offsets = new int[processes];
    peers = new int[processes][16];
    peerCounts = new int[processes];
    pages = new int[processes][1][];
    counts = new int[processes];
    visited = new int[processes];
    nextAt = new int[processes];
  }

  void read(int[] lengths) {
    read(lengths, (process, type, record) -> {});
  }

  void read(int[] lengths, Listener others) {
    for (int process = 0; process < processes; process++) {
      read(process, lengths[process], others);
    }
  }

  void read(int process, int through, Listener others) {
    int length = through - offsets[process];
    buffer = length > buffer.length ? new byte[2 * length] : buffer;
    histories.read(process + 1, offsets[process], buffer, length);
    offsets[process] += length;
    HistoryDecoder record = decoders[process];
    record.feed(buffer, 0, length);
    for (int type = record.next(); type != HistoryDecoder.INCOMPLETE; type = record.next()) {
      if (type == HistoryDecoder.HEARD) {
        add(process, record);
      } else if (type == HistoryFormat.PEER) {
        addPeer(process, (int) record.id() - 1);
      } else {
        others.record(process, type, record);
      }
    }
  }

  private void addPeer(int process, int peer) {
    if (peerCounts[process] == peers[process].length) {
      peers[process] = Arrays.copyOf(peers[process], peerCounts[process] * 5 / 4);
    }
    peers[process][peerCounts[process]++] = peer;
  }

  private void add(int process, HistoryDecoder record) {
    int index = counts[process]++;
    int page = index >> PAGE_BITS;
    if (index % PAGE == 0) {
      if (page == pages[process].length) {
        pages[process] = Arrays.copyOf(pages[process], 2 * page);
      }
      pages[process][page] = new int[3 * PAGE];
    }
    int[] words = pages[process][page];
    words[3 * (index % PAGE)] = (int) record.heardAt();
    words[3 * (index % PAGE) + 1] = peers[process][(int) record.argument()];
    words[3 * (index % PAGE) + 2] = (int) record.sentAt();
  }

  int known(int process) {
    return (int) decoders[process].time();
  }

  int count(int process) {
    return counts[process];
  }

  int at(int process, int index) {
    return word(process, index, 0);
  }

  int sender(int process, int index) {
    return word(process, index, 1);
  }

  int sentAt(int process, int index) {
    return word(process, index, 2);
  }

  private int word(int process, int index, int word) {
    return pages[process][index >> PAGE_BITS][3 * (index & (PAGE - 1)) + word];
  }

  /** How many receives there are up to this time. Gallops from the newest. */
  int countThrough(int process, int time) {
    int low = counts[process];
    int high = low;
    for (int stride = 4; low > 0 && at(process, low - 1) > time; stride *= 4) {
      high = low - 1;
      low = Math.max(0, high - stride);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (at(process, middle) <= time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Visits the receives that are new since the last call, each after all those in its past. */
  void replay(Visitor visitor) {
    Arrays.setAll(nextAt, this::firstUnvisited);
    for (int process = 0; process < processes; process++) {
      replay(process, known(process), visitor);
    }
  }

  private void replay(int process, int through, Visitor visitor) {
    while (nextAt[process] <= through) {
      int sender = sender(process, visited[process]);
      int sentAt = sentAt(process, visited[process]++);
      if (nextAt[sender] <= sentAt) {
        replay(sender, sentAt, visitor);
      }
      visitor.receive(process, nextAt[process], sender, sentAt);
      nextAt[process] = firstUnvisited(process);
    }
  }

  private int firstUnvisited(int process) {
    return visited[process] < counts[process] ? at(process, visited[process]) : Integer.MAX_VALUE;
  }
}
