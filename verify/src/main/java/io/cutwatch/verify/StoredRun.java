package io.cutwatch.verify;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunInfo;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.HistoryIds;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a proof is checked against.
 *
 * @param roster null until it is given
 * @param finished no ended history will be restarted
 * @param lengths of the confirmed histories, by id
 */
public record StoredRun(
    @Nullable List<String> roster, boolean finished, Map<Long, Long> lengths, Reader reader) {

  /** Reads confirmed bytes of a history. */
  @FunctionalInterface
  public interface Reader {
    byte[] read(long history, long offset, int length);
  }

  /** The run as the debugger has it now. Take it after the detections that are to be checked. */
  public static StoredRun of(Debugger debugger, String run) {
    RunInfo info =
        debugger.runs().stream()
            .filter(candidate -> candidate.name().equals(run))
            .findAny()
            .orElseThrow(() -> new BadInputException("there is no run \"" + run + '"'));
    return new StoredRun(
        info.roster(),
        info.finished(),
        debugger.histories(run).stream()
            .collect(
                Collectors.toMap(
                    stored -> HistoryIds.parse(stored.history()), StoredHistory::length)),
        (history, offset, length) -> debugger.readHistory(run, history, offset, length));
  }
}
