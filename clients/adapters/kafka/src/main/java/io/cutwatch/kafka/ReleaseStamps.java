package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The stamps that a group's members leave as they give up partitions. They are kept, separated by
 * spaces, in the offset metadata of a second group that has no members, so the application's own
 * offsets stay untouched. A failure is logged and never thrown. Thread-safe.
 *
 * <p>Each call opens a client of its own: rebalances are rare, and the last one comes inside the
 * consumer's {@code close}, so no earlier moment is safe for closing a shared client.
 */
final class ReleaseStamps {
  private static final System.Logger LOG = System.getLogger("io.cutwatch.kafka");
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Probe probe;
  private final String stampGroup;
  private final Map<String, Object> settings;

  ReleaseStamps(Probe probe, String group, Map<String, Object> consumerSettings) {
    this.probe = probe;
    // A suffix, so that an ACL on the group's prefix covers it.
    this.stampGroup = group + ".cutwatch";
    this.settings = new HashMap<>(consumerSettings);
    // The admin client then numbers itself, and cannot clash with another in JMX.
    settings.remove(AdminClientConfig.CLIENT_ID_CONFIG);
  }

  /** Accepts what earlier owners left, and returns it for each of the partitions. */
  Map<TopicPartition, List<String>> accept(Collection<TopicPartition> partitions) {
    if (partitions.isEmpty()) {
      return Map.of();
    }
    Map<TopicPartition, OffsetAndMetadata> stored = new HashMap<>();
    if (!attempt("read", (admin, deadlineNs) -> stored.putAll(read(admin, deadlineNs)))) {
      probe.acceptText(null);
    }
    Map<TopicPartition, List<String>> accepted = new HashMap<>();
    partitions.forEach(partition -> accepted.put(partition, stampsIn(stored.get(partition))));
    accepted.values().stream().flatMap(List::stream).distinct().forEach(probe::acceptText);
    return accepted;
  }

  /**
   * Leaves a stamp in place of those that were accepted, which it covers. Any others stay: an
   * expelled member that wakes must not erase the stamp of the one that replaced it.
   */
  void leave(Map<TopicPartition, List<String>> accepted) {
    if (accepted.isEmpty()) {
      return;
    }
    String stamp = probe.stampText();
    attempt(
        "write",
        (admin, deadlineNs) -> {
          Map<TopicPartition, OffsetAndMetadata> stored = read(admin, deadlineNs);
          Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>();
          accepted.forEach(
              (partition, covered) -> {
                List<String> stamps = new ArrayList<>(stampsIn(stored.get(partition)));
                stamps.removeAll(covered);
                stamps.add(stamp);
                next.put(partition, new OffsetAndMetadata(0, String.join(" ", stamps)));
              });
          await(admin.alterConsumerGroupOffsets(stampGroup, next).all(), deadlineNs);
        });
  }

  private Map<TopicPartition, OffsetAndMetadata> read(Admin admin, long deadlineNs)
      throws ExecutionException, TimeoutException {
    return await(
        admin.listConsumerGroupOffsets(stampGroup).partitionsToOffsetAndMetadata(), deadlineNs);
  }

  private static List<String> stampsIn(@Nullable OffsetAndMetadata offset) {
    return offset == null || offset.metadata().isEmpty()
        ? List.of()
        : List.of(offset.metadata().split(" "));
  }

  private interface Exchange {
    void run(Admin admin, long deadlineNs) throws ExecutionException, TimeoutException;
  }

  private boolean attempt(String verb, Exchange exchange) {
    Admin admin = null;
    try {
      admin = Admin.create(settings);
      exchange.run(admin, System.nanoTime() + PATIENCE.toNanos());
      return true;
    } catch (ExecutionException | TimeoutException | KafkaException e) {
      LOG.log(
          System.Logger.Level.WARNING,
          "cutwatch: could not %s the stamps in group %s, so this handover may look like an overlap"
              .formatted(verb, stampGroup),
          e);
      return false;
    } finally {
      if (admin != null) {
        admin.close(Duration.ZERO);
      }
    }
  }

  /** Keeps an interrupt for later: a consumer that is stopped by one still hands over. */
  private static <T> T await(Future<T> result, long deadlineNs)
      throws ExecutionException, TimeoutException {
    boolean interrupted = false;
    try {
      while (true) {
        try {
          return result.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
