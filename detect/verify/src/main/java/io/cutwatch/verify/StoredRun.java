package io.cutwatch.verify;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Prelude;
import io.cutwatch.api.RunInfo;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.HistoryIds;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a proof is checked against.
 *
 * @param roster null until it is given
 * @param finished no ended history will be restarted
 * @param lengths of the confirmed histories, by id
 * @param preludes of the histories whose starts have been trimmed, by id
 */
public record StoredRun(
    @Nullable List<String> roster,
    boolean finished,
    Map<Long, Long> lengths,
    Reader reader,
    Map<Long, Prelude> preludes,
    Clocks clocks) {
  /** For a run of which nothing has been trimmed, and whose clocks agree exactly. */
  public StoredRun(
      @Nullable List<String> roster, boolean finished, Map<Long, Long> lengths, Reader reader) {
    this(roster, finished, lengths, reader, Map.of(), Clocks.EXACT);
  }

  /** Reads confirmed bytes of a history. */
  @FunctionalInterface
  public interface Reader {
    byte[] read(long history, long offset, int length);
  }

  /** The run as the debugger has it now. Take it after the detections that are to be checked. */
  public static StoredRun of(Debugger debugger, String run) {
    return of(
        debugger,
        run,
        () ->
            debugger.histories(run).stream()
                .collect(
                    Collectors.toMap(
                        each -> HistoryIds.parse(each.history()), StoredHistory::length)));
  }

  public static StoredRun of(Debugger debugger, String run, Supplier<Map<Long, Long>> lengths) {
    RunInfo info =
        debugger.runs().stream()
            .filter(candidate -> candidate.name().equals(run))
            .findAny()
            .orElseThrow(() -> new BadInputException("there is no run \"" + run + '"'));
    return new StoredRun(
        info.roster(),
        info.finished(),
        lengths.get(),
        (history, offset, length) -> debugger.readHistory(run, history, offset, length),
        debugger.preludes(run).stream()
            .collect(
                Collectors.toMap(
                    prelude -> HistoryIds.parse(prelude.history()), prelude -> prelude)),
        info.clocks());
  }

  /** The same run, with another way to its bytes. */
  public StoredRun readingFrom(Reader other) {
    return new StoredRun(roster, finished, lengths, other, preludes, clocks);
  }

  long trimmedEvents(long history) {
    Prelude prelude = preludes.get(history);
    return prelude == null ? 0 : prelude.trimmedEvents();
  }

  /** Of the history's prelude, if it has one, and the bytes that are kept. */
  long length(long history) {
    Prelude prelude = preludes.get(history);
    long stored = lengths.getOrDefault(history, 0L);
    return prelude == null
        ? stored
        : prelude.bytes().length + Math.max(0, stored - prelude.trimmedBytes());
  }

  /** Reads them as if they were one. */
  byte[] read(long history, long offset, int length) {
    Prelude prelude = preludes.get(history);
    if (prelude == null) {
      return reader.read(history, offset, length);
    }
    byte[] start = prelude.bytes();
    ByteBuffer bytes = ByteBuffer.allocate(length);
    if (offset < start.length) {
      bytes.put(start, (int) offset, (int) Math.min(length, start.length - offset));
    }
    if (bytes.hasRemaining()) {
      long from = prelude.trimmedBytes() + offset + bytes.position() - start.length;
      bytes.put(reader.read(history, from, bytes.remaining()));
    }
    return bytes.array();
  }
}
