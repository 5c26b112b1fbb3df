package io.cutwatch.benchmarks.checker;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** The histories that one checker reads: their receives, and the changes of one flag. */
final class Shard {
  private final int index;
  private final int shards;
  private final String flag;
  private final Receives receives;

  /** The times at which the flag rose and fell, in turn. */
  private final IntArrayList[] changes;

  private final int[] flagsDeclared;
  private final int[] flagNumbers;
  private final boolean[] closed;

  Shard(Histories histories, String flag, int index, int shards) {
    this.index = index;
    this.shards = shards;
    this.flag = flag;
    receives = new Receives(histories);
    changes = new IntArrayList[histories.count()];
    Arrays.setAll(changes, process -> new IntArrayList());
    flagsDeclared = new int[changes.length];
    flagNumbers = new int[changes.length];
    Arrays.fill(flagNumbers, -1);
    closed = new boolean[changes.length];
  }

  static int of(int process, int shards) {
    return process % shards;
  }

  void read(int[] lengths) {
    for (int process = index; process < lengths.length; process += shards) {
      receives.read(process, lengths[process], this::note);
    }
  }

  private void note(int process, int type, HistoryDecoder record) {
    if (type == HistoryFormat.FLAG) {
      int number = flagsDeclared[process]++;
      flagNumbers[process] = record.text().equals(flag) ? number : flagNumbers[process];
    } else if (type == HistoryFormat.RAISE || type == HistoryFormat.LOWER) {
      if (record.argument() == flagNumbers[process]) {
        changes[process].addInt((int) record.time());
      }
    } else if (type == HistoryFormat.MARK) {
      closed[process] = record.argument() != HistoryFormat.MARK_ALIVE;
    }
  }

  /** Advances this shard's processes until each is in an interval, or has no more history yet. */
  void advance(Token token) {
    for (boolean moved = true; moved && !token.exhausted; ) {
      moved = false;
      for (int process = index; process < changes.length; process += shards) {
        moved |= advance(token, process);
      }
    }
  }

  private boolean advance(Token token, int process) {
    int known = receives.known(process);
    if (token.scanned[process] > known) {
      // Only a checker that has restarted knows less than the token.
      return false;
    }
    IntArrayList times = changes[process];
    int time = Math.min(token.needed[process], known);
    int past = changesThrough(process, time);
    if (past % 2 == 0) {
      // With no rise known, the next one comes after all that is known.
      time = past < times.size() ? times.getInt(past++) : known;
    }
    boolean up = past % 2 == 1;
    int openUntil = closed[process] ? Integer.MAX_VALUE : known + 1;
    token.upUntil[process] = !up ? 0 : past < times.size() ? times.getInt(past) : openUntil;
    token.exhausted |= !up && closed[process];
    if (time == token.scanned[process]) {
      return false;
    }
    int i = receives.countThrough(process, token.scanned[process]);
    for (; i < receives.count(process) && receives.at(process, i) <= time; i++) {
      int sender = receives.sender(process, i);
      token.needed[sender] = Math.max(token.needed[sender], receives.sentAt(process, i));
    }
    token.scanned[process] = time;
    token.needed[process] = Math.max(token.needed[process], time);
    return true;
  }

  private int changesThrough(int process, int time) {
    int count = changes[process].size();
    while (count > 0 && changes[process].getInt(count - 1) > time) {
      count--;
    }
    return count;
  }

  /** The number of the interval in which the process is at this time. */
  long intervalAt(int process, int time) {
    return (changesThrough(process, time) + 1) / 2;
  }
}
