package io.cutwatch.kafka;

import io.cutwatch.harness.Holder;
import io.cutwatch.probe.Probe;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * A consumer in the group that is named after its topic. The adapter keeps its flag {@code owns},
 * and its own listener keeps {@code works}, as an application would.
 */
final class Member implements AutoCloseable, ConsumerRebalanceListener {
  enum Protocol {
    EAGER,
    COOPERATIVE,
    /** Kafka 4's, whose timeouts are the group's settings. */
    CONSUMER
  }

  final KafkaConsumer<String, String> consumer;
  private final Probe probe;
  private final Set<TopicPartition> assigned = new HashSet<>();
  private boolean failsRevocation;

  Member(Probe probe, Map<String, Object> settings) {
    this(
        probe, settings, new PartitionOwnership(probe, "owns", settings), UnaryOperator.identity());
  }

  private Member(
      Probe probe,
      Map<String, Object> settings,
      PartitionOwnership ownership,
      UnaryOperator<ConsumerRebalanceListener> guard) {
    this.probe = probe;
    consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(
        List.of(settings.get("group.id").toString()),
        guard.apply(ownership.listener(consumer, this)));
  }

  static Map<String, Object> settings(
      String address, String topic, Protocol protocol, int sessionTimeoutMs) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", address);
    settings.put("group.id", topic);
    settings.put("enable.auto.commit", false);
    settings.put("retry.backoff.ms", 10);
    settings.put("fetch.max.wait.ms", 10);
    if (protocol == Protocol.CONSUMER) {
      settings.put("group.protocol", "consumer");
    } else {
      Class<?> assignor =
          protocol == Protocol.EAGER ? RangeAssignor.class : CooperativeStickyAssignor.class;
      settings.put("partition.assignment.strategy", assignor.getName());
      settings.put("session.timeout.ms", sessionTimeoutMs);
      settings.put("heartbeat.interval.ms", 100);
    }
    return settings;
  }

  /** Polls until the members have this many partitions each. */
  static void settle(int partitions, Member... members) {
    do {
      Arrays.stream(members).forEach(Member::poll);
    } while (!Arrays.stream(members).allMatch(member -> member.assigned.size() == partitions));
  }

  /** One that keeps its partitions can look settled before it has heard of the new generation. */
  static void reachOneGeneration(Member... members) {
    while (Arrays.stream(members).map(Member::generation).distinct().count() > 1) {
      Arrays.stream(members).forEach(Member::poll);
    }
  }

  private int generation() {
    return consumer.groupMetadata().generationId();
  }

  void failNextRevocation() {
    failsRevocation = true;
  }

  void stopFailing() {
    failsRevocation = false;
  }

  void poll() {
    consumer.poll(Duration.ofMillis(20));
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    assigned.addAll(partitions);
    partitions.forEach(partition -> probe.keyedFlag("works").set(partition.partition(), true));
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    if (failsRevocation) {
      failsRevocation = false;
      throw new IllegalStateException("the application's");
    }
    assigned.removeAll(partitions);
    partitions.forEach(partition -> probe.keyedFlag("works").set(partition.partition(), false));
  }

  @Override
  public void close() {
    consumer.close();
  }

  /** Or an exception of the adapter's own calls to the broker could pass for the consumer's. */
  private static ConsumerRebalanceListener haltIfItThrows(ConsumerRebalanceListener adapter) {
    InvocationHandler guard =
        (proxy, method, arguments) -> {
          try {
            return method.invoke(adapter, arguments);
          } catch (InvocationTargetException thrown) {
            System.err.println("The adapter threw " + thrown.getCause());
            Runtime.getRuntime().halt(1);
            throw thrown;
          }
        };
    Class<?>[] types = {ConsumerRebalanceListener.class};
    return (ConsumerRebalanceListener)
        Proxy.newProxyInstance(Member.class.getClassLoader(), types, guard);
  }

  /** The program of a {@link Holder}: address, topic, protocol and session timeout. */
  public static void main(String[] arguments) throws Exception {
    FutureTask<byte[]> input = new FutureTask<>(System.in::readAllBytes);
    new Thread(input).start();
    Map<String, Object> settings =
        settings(
            arguments[0],
            arguments[1],
            Protocol.valueOf(arguments[2]),
            Integer.parseInt(arguments[3]));
    try (Probe probe = Probe.open(Holder.NAME);
        Member member =
            new Member(
                probe,
                settings,
                new PartitionOwnership(probe, "owns", settings),
                Member::haltIfItThrows)) {
      while (!input.isDone()) {
        int before = member.assigned.size();
        member.poll();
        if (member.assigned.size() != before) {
          System.out.println("owns " + member.assigned.size());
        }
      }
    } catch (UnknownMemberIdException expelled) {
      System.out.println("expelled"); // Kafka may say so to one that wakes after its session.
    }
  }
}
