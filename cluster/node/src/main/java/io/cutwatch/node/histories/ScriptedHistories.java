package io.cutwatch.node.histories;

import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RunFacts;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.GrowthListener;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Histories that a trace's player hands over directly. They stay in the heap: at a few bytes a
 * message, they are far smaller than what the player itself keeps of each message.
 */
public final class ScriptedHistories implements Histories {
  private final Map<String, Map<Long, Script>> runs = new HashMap<>();

  private static final class Script extends ByteArrayOutputStream {
    private final String process;
    private long aliveMicros;

    Script(String process) {
      this.process = process;
    }

    void read(long offset, byte[] into, int length) {
      Objects.checkFromIndexSize(offset, length, count);
      System.arraycopy(buf, (int) offset, into, 0, length);
    }
  }

  public synchronized void append(
      String run, long history, String process, ByteBuffer bytes, long aliveMicros) {
    Script script =
        runs.computeIfAbsent(run, name -> new LinkedHashMap<>())
            .computeIfAbsent(history, id -> new Script(process));
    script.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    script.aliveMicros = aliveMicros;
  }

  public synchronized List<RunFacts.Listed> listing(String run) {
    List<RunFacts.Listed> listing = new ArrayList<>();
    runs.getOrDefault(run, Map.of())
        .forEach(
            (id, s) -> listing.add(new RunFacts.Listed(id, s.process, s.size(), s.aliveMicros)));
    return listing;
  }

  public synchronized void delete(String run) {
    runs.remove(run);
  }

  @Override
  public void mirror(String run, boolean wanted) {
    // All of it is here already.
  }

  @Override
  public void list(String run, GrowthListener into) {
    listing(run).forEach(h -> into.historyGrew(run, h.history(), h.length(), h.aliveMicros()));
  }

  @Override
  public synchronized void read(String run, long history, long offset, byte[] into, int length) {
    Script script = runs.getOrDefault(run, Map.of()).get(history);
    if (script == null) {
      throw new UncheckedIOException(new IOException("no history " + HistoryIds.format(history)));
    }
    script.read(offset, into, length);
  }

  @Override
  public synchronized StoreStatus status() {
    return new StoreStatus(
        0,
        runs.values().stream().mapToInt(Map::size).sum(),
        0,
        StoreStatus.Share.NONE,
        null,
        StoreStatus.BlindSpots.NONE,
        List.of());
  }

  @Override
  public synchronized void close() {
    runs.clear();
  }
}
