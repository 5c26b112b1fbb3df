package io.cutwatch.api;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What would be lost if a node that is leaving were removed now.
 *
 * @param histories those of which no node that answers has all the confirmed bytes
 * @param hosts those that may have had more confirmed than the ledger knows, and do not answer
 * @param silentNodes which may have what is missing
 */
public record Shortage(List<History> histories, List<Host> hosts, List<String> silentNodes) {
  /** The words that tell a leave which is refused for a shortage from one refused otherwise. */
  public static final String REFUSAL = "cutwatch cluster remove";

  /**
   * The bytes from {@code keptBytes} on would be lost.
   *
   * @param process {@code ?} if nothing that is left names it
   */
  public record History(
      String run, String history, String process, long keptBytes, long confirmedBytes) {}

  /**
   * The host would be abandoned.
   *
   * @param history if not null, the host has given its list, and only this history would be
   */
  public record Host(String run, String host, @Nullable String history) {}

  public boolean losesNothing() {
    return histories.isEmpty() && hosts.isEmpty();
  }

  /** One line for each loss. */
  public List<String> lines() {
    Stream<String> ofHistories =
        histories.stream()
            .map(
                each ->
                    "run %s, process %s: bytes %d to %d of history %s, and all that follow"
                        .formatted(
                            each.run,
                            each.process,
                            each.keptBytes,
                            each.confirmedBytes,
                            each.history));
    Stream<String> ofHosts =
        hosts.stream()
            .map(
                each ->
                    "run %s, host %s: the last seconds that its silent shipper sent%s, and all that follows"
                        .formatted(
                            each.run,
                            each.host,
                            each.history == null ? "" : " of history " + each.history));
    return Stream.concat(ofHistories, ofHosts).toList();
  }
}
