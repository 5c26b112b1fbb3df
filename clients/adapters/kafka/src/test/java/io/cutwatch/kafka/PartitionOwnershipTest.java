package io.cutwatch.kafka;

import static io.cutwatch.kafka.Member.settle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.harness.Holder;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.harness.Patience;
import io.cutwatch.junit.TestRun;
import io.cutwatch.kafka.Member.Protocol;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebalances among healthy members, and callbacks in the orders that only faults bring about. */
@Timeout(120)
@ExtendWith(Broker.Shared.class)
@Tag("slow")
class PartitionOwnershipTest {
  private static final List<WatchSpec> WATCHES = List.of(Overlaps.of("owns"), Overlaps.of("works"));

  private final Broker broker;
  private final String topic;
  private final List<TopicPartition> first;
  private final List<KafkaConsumer<?, ?>> idle = new ArrayList<>();

  PartitionOwnershipTest(Broker broker) throws Exception {
    this.broker = broker;
    this.topic = broker.newTopic(2);
    this.first = List.of(new TopicPartition(topic, 0));
  }

  @AfterEach
  void closeIdleConsumers() {
    idle.forEach(KafkaConsumer::close);
  }

  @ParameterizedTest
  @CsvSource({"EAGER, DIRECT", "COOPERATIVE, VECTOR"})
  void healthyMembersNeverOverlap(Protocol protocol, StampKind kind) {
    try (TestRun run = TestRun.start(WATCHES, kind)) {
      TopicPartition partition = first.get(0);
      OffsetAndMetadata committed = new OffsetAndMetadata(0, "the application's");
      Member a = new Member(run.probe("a"), settings(protocol));
      settle(2, a);
      a.consumer.commitSync(Map.of(partition, committed));
      try (Member b = new Member(run.probe("b"), settings(protocol))) {
        settle(1, a, b);
        a.consumer.wakeup();
        a.close();
        settle(2, b);
        b.consumer.unsubscribe();
      }
      try (Member c = new Member(run.probe("c"), settings(protocol))) {
        settle(2, c);
        assertThat(c.consumer.committed(Set.of(partition, new TopicPartition(topic, 1))).values())
            .filteredOn(offset -> offset != null)
            .containsExactly(committed);
      }
      assertThat(Overlaps.found(run, "owns")).isEmpty();
      assertThat(Overlaps.found(run, "works")).isEmpty();
    }
  }

  @Test
  @Tag("kafka-4")
  void healthyMembersOfTheConsumerProtocolNeverOverlap() {
    healthyMembersNeverOverlap(Protocol.CONSUMER, StampKind.DIRECT);
  }

  /** A doubt at a clean rebalance would leave this a gap. */
  @ParameterizedTest
  @EnumSource(names = {"EAGER", "COOPERATIVE"})
  void workThatOutlastsARevocationIsFoundThoughItEndedInTime(Protocol protocol) {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("drains"), Overlaps.of("owns")))) {
      Member a = new Member(run.probe("a"), settings(protocol));
      settle(2, a);
      try (Member b = new Member(run.probe("b"), settings(protocol))) {
        settle(1, a, b);
        Member.reachOneGeneration(a, b);
        run.probe("a").keyedFlag("drains").set(0, true);
        a.close();
        run.probe("a").keyedFlag("drains").set(0, false);
        settle(2, b);
        run.probe("b").keyedFlag("drains").set(0, true);
      }
      assertThat(Overlaps.found(run, "drains")).containsExactly("0 a+b");
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  @Test
  @Tag("kafka-4")
  void soItIsInTheConsumerProtocol() {
    workThatOutlastsARevocationIsFoundThoughItEndedInTime(Protocol.CONSUMER);
  }

  /** Its successor has the same generation, so an older stamp could pass for that one's. */
  @Test
  void aStaticMembersStampNamesNoTurn() throws Exception {
    Map<String, Object> settings = settings(Protocol.EAGER);
    settings.put("group.instance.id", "the-one");
    try (TestRun run = start()) {
      for (String name : List.of("a", "b")) {
        try (Member member = new Member(run.probe(name), settings)) {
          settle(2, member);
        }
      }
      assertThat(stored()).startsWith("~");
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  @Test
  void anExpelledMemberDoesNotEraseItsSuccessorsStamp() throws Exception {
    try (TestRun run = start()) {
      ConsumerRebalanceListener a = listener(run.probe("a"));
      ConsumerRebalanceListener b = listener(run.probe("b"));
      a.onPartitionsAssigned(first);
      b.onPartitionsAssigned(first);
      b.onPartitionsRevoked(first);
      awaitEntries(1);
      a.onPartitionsLost(first);
      awaitEntries(2);
      listener(run.probe("c")).onPartitionsAssigned(first);
      assertThat(Overlaps.found(run, "owns")).containsExactly(key() + " a+b");
    }
  }

  @Test
  void aProcessOwnsAPartitionWhileAnyOfItsConsumersDoes() throws Exception {
    try (TestRun run = start()) {
      PartitionOwnership ownership = ownership(run.probe("a"));
      ConsumerRebalanceListener expelled = ownership.listener(idleConsumer());
      expelled.onPartitionsAssigned(first);
      ownership.listener(idleConsumer()).onPartitionsAssigned(first);
      expelled.onPartitionsLost(first);
      listener(run.probe("b")).onPartitionsAssigned(first);
      assertThat(Overlaps.found(run, "owns")).containsExactly(key() + " a+b");
    }
  }

  @Test
  void aNewListenerThatFailsOnAnInterruptedThreadStillHandsOver() throws Exception {
    try (TestRun run = start()) {
      PartitionOwnership ownership = ownership(run.probe("a"));
      KafkaConsumer<?, ?> consumer = idleConsumer();
      ownership.listener(consumer).onPartitionsAssigned(first);
      ConsumerRebalanceListener failing =
          new ConsumerRebalanceListener() {
            @Override
            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}

            @Override
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
              Thread.currentThread().interrupt();
              throw new IllegalStateException("the application's");
            }
          };
      assertThatThrownBy(() -> ownership.listener(consumer, failing).onPartitionsRevoked(first))
          .hasMessage("the application's");
      assertThat(Thread.interrupted()).isTrue();
      awaitEntries(1);
      listener(run.probe("b")).onPartitionsAssigned(first);
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  /** Clients of 3.9 skip the listener in the consumer protocol, if they have no time to close. */
  @Test
  @Tag("kafka-4")
  void aConsumerThatClosesWithNoCallbackStillHandsOver() throws Exception {
    try (TestRun run = start()) {
      KafkaConsumer<?, ?> consumer = idleConsumer();
      ownership(run.probe("a")).listener(consumer).onPartitionsAssigned(first);
      consumer.close();
      awaitEntries(1);
      listener(run.probe("b")).onPartitionsAssigned(first);
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  @Test
  void stampsThatCannotBeReadLeaveAGapAndTheRebalanceGoesOn() throws Exception {
    try (TestRun run = start()) {
      ConsumerRebalanceListener a = listener(run.probe("a"));
      a.onPartitionsAssigned(first);
      a.onPartitionsRevoked(first);
      new PartitionOwnership(run.probe("b"), "owns", Map.of("group.id", topic))
          .listener(idleConsumer())
          .onPartitionsAssigned(first);
      assertGapAt("b", run);
    }
  }

  private static void assertGapAt(String process, TestRun run) {
    WatchReport report = run.finish().watches().get(0);
    assertThat(report.verdict()).isEqualTo(Verdict.INCOMPLETE);
    assertThat(report.gaps()).extracting(gap -> gap.process()).containsOnly(process);
  }

  @Test
  void theOwnerOfATopicThatWasCreatedAgainHasADoubt() throws Exception {
    try (TestRun run = start();
        Member b = new Member(run.probe("b"), settings(Protocol.EAGER))) {
      try (Member a = new Member(run.probe("a"), settings(Protocol.EAGER))) {
        settle(2, a);
      }
      awaitEntries(1);
      broker.admin().deleteTopics(List.of(topic)).all().get();
      awaitEntries(0);
      broker.admin().createTopics(List.of(new NewTopic(topic, 2, (short) 1))).all().get();
      settle(2, b);
      assertGapAt("b", run);
    }
  }

  private String stored() throws Exception {
    return broker.storedEntries(topic, first.get(0));
  }

  /** A release waits only briefly for its write. */
  private void awaitEntries(int count) throws Exception {
    while (stored().chars().filter(letter -> letter == '~').count() != count) {
      Thread.sleep(20);
    }
  }

  @Test
  void aShortApiTimeoutKeepsTheStamps() throws Exception {
    handOverWith(Map.of("default.api.timeout.ms", 15_000));
  }

  @Test
  void aSilentBootstrapAddressKeepsTheStamps() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      String addresses = "127.0.0.1:" + silent.getLocalPort() + "," + broker.address();
      handOverWith(Map.of("bootstrap.servers", addresses));
    }
  }

  private void handOverWith(Map<String, Object> extra) throws Exception {
    Map<String, Object> settings = settings(Protocol.EAGER);
    settings.putAll(extra);
    try (TestRun run = start()) {
      for (String owner : List.of("a", "b", "c", "d")) {
        ConsumerRebalanceListener listener =
            connected(
                new PartitionOwnership(run.probe(owner), "owns", settings)
                    .listener(idleConsumer()));
        String before = stored();
        listener.onPartitionsAssigned(first);
        listener.onPartitionsRevoked(first);
        while (stored().equals(before)) {
          Thread.sleep(20);
        }
      }
      assertThat(run.finish().verdict()).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  /** Stands for the time that a consumer takes to join. It uses a topic of its own. */
  private ConsumerRebalanceListener connected(ConsumerRebalanceListener listener) throws Exception {
    TopicPartition spare = broker.newPartition();
    listener.onPartitionsAssigned(List.of(spare));
    listener.onPartitionsRevoked(List.of(spare));
    while (broker.storedEntries(topic, spare).isEmpty()) {
      Thread.sleep(20);
    }
    return listener;
  }

  @Test
  void aReleaseWhileTheBrokerIsAwayReturnsAndItsStampStillArrives() throws Exception {
    try (TestRun run = start()) {
      ConsumerRebalanceListener a = listener(run.probe("a"));
      a.onPartitionsAssigned(first);
      AutoCloseable pause = broker.pause();
      try (pause) {
        Patience.real(() -> a.onPartitionsRevoked(first));
      }
      awaitEntries(1);
      listener(run.probe("b")).onPartitionsAssigned(first);
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  /** The broker answers only once the assignment has returned. */
  @Test
  void anAssignmentWhileTheBrokerIsAwayReturnsAndLeavesNoNeedlessGap() throws Exception {
    try (TestRun run = start()) {
      ConsumerRebalanceListener a = listener(run.probe("a"));
      AutoCloseable pause = broker.pause();
      try (pause) {
        Patience.real(() -> a.onPartitionsAssigned(first));
      }
      a.onPartitionsRevoked(first);
      awaitEntries(1);
      listener(run.probe("b")).onPartitionsAssigned(first);
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  @Test
  void anOwnerThatExitsWhileTheBrokerIsAwayRaisesNoFalseAlarm() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns"), Overlaps.whileAlive("owns")));
        Holder holder = new Holder(run, Leaver.class, broker.address(), topic)) {
      holder.await("owns");
      AutoCloseable pause = broker.pause();
      try (pause) {
        holder.stop();
      }
      listener(run.probe("b")).onPartitionsAssigned(first);
      assertThat(Overlaps.verdict(run, "owns")).isEqualTo(Verdict.INCOMPLETE);
      assertThat(Overlaps.found(run, "owns-alive")).isEmpty();
    }
  }

  /** Gives up the topic's first partition when its input ends, and exits. */
  static final class Leaver {
    private Leaver() {}

    public static void main(String[] arguments) throws Exception {
      List<TopicPartition> first = List.of(new TopicPartition(arguments[1], 0));
      Map<String, Object> settings =
          Member.settings(arguments[0], arguments[1], Protocol.EAGER, 45_000);
      try (Probe probe = Probe.open(Holder.NAME);
          var consumer =
              new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
        ConsumerRebalanceListener listener =
            new PartitionOwnership(probe, "owns", settings).listener(consumer);
        listener.onPartitionsAssigned(first);
        System.out.println("owns");
        System.in.readAllBytes();
        Patience.real(() -> listener.onPartitionsRevoked(first));
      }
    }
  }

  @Test
  void aRevocationThatAWakeupCutShortIsStampedAgainWhenItIsRepeated() throws Exception {
    WatchSpec unowned = new WatchSpec("unowned", "again[$key]@a AND NOT owns[$key]@a", null);
    try (TestRun run = TestRun.start(List.of(Overlaps.of("works"), unowned))) {
      Probe probe = run.probe("a");
      ConsumerRebalanceListener application =
          new ConsumerRebalanceListener() {
            @Override
            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
              probe.keyedFlag("works").set(0, true);
            }

            @Override
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
              throw new WakeupException();
            }

            @Override
            public void onPartitionsLost(Collection<TopicPartition> partitions) {
              probe.keyedFlag("again").set(key(), true);
              probe.keyedFlag("again").set(key(), false);
              probe.keyedFlag("works").set(0, false);
            }
          };
      ConsumerRebalanceListener a =
          ownership(probe).listener(consumerThatKeepsTheFirst(), application);
      a.onPartitionsAssigned(first);
      assertThatThrownBy(() -> a.onPartitionsRevoked(first)).isInstanceOf(WakeupException.class);
      a.onPartitionsLost(first);
      awaitEntries(1);
      listener(run.probe("b")).onPartitionsAssigned(first);
      run.probe("b").keyedFlag("works").set(0, true);
      assertThat(Overlaps.found(run, "works")).isEmpty();
      assertThat(Overlaps.found(run, "unowned")).isEmpty();
    }
  }

  @Test
  @Tag("kafka-4")
  void aRevocationThatFailedInTheConsumerProtocolIsStampedAgainWhenItIsRepeated() {
    try (TestRun run = TestRun.start(WATCHES);
        Member a = new Member(run.probe("a"), settings(Protocol.CONSUMER))) {
      settle(2, a);
      a.failNextRevocation();
      try (Member b = new Member(run.probe("b"), settings(Protocol.CONSUMER))) {
        assertThatThrownBy(() -> settle(1, a, b)).hasStackTraceContaining("the application's");
        settle(1, a, b);
        assertThat(Overlaps.found(run, "owns")).isEmpty();
        assertThat(Overlaps.found(run, "works")).isEmpty();
      }
    }
  }

  /** A consumer that leaves its group gives up everything, so this one has not left. */
  @Test
  @Tag("kafka-4")
  void aMemberThatIsExpelledAfterAFailedRevocationOverlaps() throws Exception {
    try (TestRun run = start()) {
      ConsumerRebalanceListener a = failing(run, idleConsumer());
      a.onPartitionsAssigned(List.of(first.get(0), new TopicPartition(topic, 1)));
      assertThatThrownBy(() -> a.onPartitionsRevoked(first)).hasMessage("the application's");
      listener(run.probe("b")).onPartitionsAssigned(first);
      assertThat(Overlaps.found(run, "owns")).hasSize(1);
    }
  }

  @ParameterizedTest
  @Tag("kafka-4")
  @CsvSource({"false, INCOMPLETE", "true, DETECTED"})
  void oneThatFailedToGiveUpEverythingIsAGapUntilItWakes(boolean wakes, Verdict verdict)
      throws Exception {
    try (TestRun run = start()) {
      ConsumerRebalanceListener a = afterAFailedRevocation(run, consumerThatKeepsTheFirst());
      listener(run.probe("b")).onPartitionsAssigned(first);
      if (wakes) {
        a.onPartitionsLost(first);
      }
      assertThat(Overlaps.verdict(run, "owns")).isEqualTo(verdict);
    }
  }

  @Test
  @Tag("kafka-4")
  void aPartitionThatItKeptWasNeverUnowned() throws Exception {
    var unowned = new WatchSpec("unowned", "works[$key]@a AND NOT owns[$key]@a", null);
    try (TestRun run = TestRun.start(List.of(unowned))) {
      ConsumerRebalanceListener a = afterAFailedRevocation(run, consumerThatKeepsTheFirst());
      run.probe("a").keyedFlag("works").mark(key());
      a.onPartitionsAssigned(List.of());
      assertThat(Overlaps.onlyGap(run, "unowned")).isEqualTo(Gap.OF_AN_UNSURE_FLAG);
    }
  }

  /** The range assignor gives the only partition to the member whose instance id is first. */
  @Test
  @Tag("kafka-4")
  void whileItsFlagIsDownSuchAMemberIsHandedNoRecord() throws Exception {
    TopicPartition only = broker.newPartition();
    try (TestRun run = start();
        Member z = new Member(run.probe("z"), rangeSettings(only, "z"));
        var producer =
            new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", broker.address()),
                new StringSerializer(),
                new StringSerializer())) {
      settle(1, z);
      try (Member a = new Member(run.probe("a"), rangeSettings(only, "a"))) {
        z.failNextRevocation();
        assertThatThrownBy(() -> settle(1, z, a)).hasStackTraceContaining("the application's");
        producer.send(new ProducerRecord<>(only.topic(), "work")).get();
        for (int poll = 0; poll < 50; poll++) {
          z.failNextRevocation();
          try {
            assertThat(z.consumer.poll(Duration.ofMillis(20))).isEmpty();
          } catch (KafkaException repeated) {
            assertThat(repeated).hasStackTraceContaining("the application's");
          }
        }
        assertThat(z.consumer.assignment()).containsExactly(only);
        z.stopFailing();
      }
    }
  }

  private Map<String, Object> rangeSettings(TopicPartition partition, String instance) {
    Map<String, Object> settings =
        Member.settings(broker.address(), partition.topic(), Protocol.CONSUMER, 45_000);
    settings.put("group.remote.assignor", "range");
    settings.put("group.instance.id", instance);
    return settings;
  }

  @Test
  @Tag("kafka-4")
  void aListenerThatThrowsInUnsubscribeRaisesNoFalseAlarm() {
    try (TestRun run = start();
        Member a = new Member(run.probe("a"), settings(Protocol.CONSUMER))) {
      settle(2, a);
      a.failNextRevocation();
      assertThatThrownBy(a.consumer::unsubscribe).hasStackTraceContaining("the application's");
      try (Member b = new Member(run.probe("b"), settings(Protocol.CONSUMER))) {
        settle(2, b);
        a.close(); // It tells the listener of those partitions once more.
        assertGapAt("b", run);
      }
    }
  }

  /** A wrapper does not tell of its close, in which Kafka repeats no callback. */
  @Test
  void norDoesOneThatIsInterruptedAsAWrappedConsumerCloses() throws Exception {
    try (TestRun run = start()) {
      ConsumerRebalanceListener a =
          ownership(run.probe("a")).listener(wrapper(), throwing(() -> new InterruptException("")));
      a.onPartitionsAssigned(first);
      assertThatThrownBy(() -> a.onPartitionsRevoked(first)).isInstanceOf(InterruptException.class);
      assertThat(Thread.interrupted()).isTrue();
      listener(run.probe("b")).onPartitionsAssigned(first);
      WatchReport report = run.finish().watches().get(0);
      assertThat(report.verdict()).isEqualTo(Verdict.INCOMPLETE);
      assertThat(report.gaps()).extracting(Gap::process).containsOnly("b", Gap.WHOLE_RUN);
    }
  }

  /** The group has changed its mind, so the failed revocation is not repeated. */
  @Test
  @Tag("kafka-4")
  void aPartitionThatTheNextAssignmentStillHasIsOwnedAgain() throws Exception {
    try (TestRun run = start()) {
      afterAFailedRevocation(run, consumerThatKeepsTheFirst()).onPartitionsAssigned(List.of());
      listener(run.probe("b")).onPartitionsAssigned(first);
      assertThat(Overlaps.verdict(run, "owns")).isEqualTo(Verdict.DETECTED);
    }
  }

  /** Kafka repeats no revocation that fails in {@code close} or {@code unsubscribe}. */
  @ParameterizedTest
  @Tag("kafka-4")
  @ValueSource(booleans = {false, true})
  void aFailedRevocationEndsWithTheConsumerOrAtItsNextAssignment(boolean closes) throws Exception {
    try (TestRun run = start()) {
      KafkaConsumer<?, ?> consumer = idleConsumer();
      ConsumerRebalanceListener a = afterAFailedRevocation(run, consumer);
      if (closes) {
        consumer.close();
      } else {
        a.onPartitionsAssigned(List.of());
      }
      awaitEntries(1);
      listener(run.probe("b")).onPartitionsAssigned(first);
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  private ConsumerRebalanceListener afterAFailedRevocation(
      TestRun run, KafkaConsumer<?, ?> consumer) {
    ConsumerRebalanceListener a = failing(run, consumer);
    a.onPartitionsAssigned(first);
    assertThatThrownBy(() -> a.onPartitionsRevoked(first)).hasMessage("the application's");
    return a;
  }

  private ConsumerRebalanceListener failing(TestRun run, KafkaConsumer<?, ?> consumer) {
    return new PartitionOwnership(run.probe("a"), "owns", settings(Protocol.CONSUMER))
        .listener(consumer, throwing(() -> new IllegalStateException("the application's")));
  }

  private static ConsumerRebalanceListener throwing(Supplier<RuntimeException> failure) {
    return new ConsumerRebalanceListener() {
      @Override
      public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}

      @Override
      public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        throw failure.get();
      }

      @Override
      public void onPartitionsLost(Collection<TopicPartition> partitions) {}
    };
  }

  private Consumer<?, ?> wrapper() {
    KafkaConsumer<?, ?> inner = idleConsumer();
    return (Consumer<?, ?>)
        Proxy.newProxyInstance(
            Consumer.class.getClassLoader(),
            new Class<?>[] {Consumer.class},
            (proxy, method, arguments) -> method.invoke(inner, arguments));
  }

  @Test
  void aConsumerThatRefusesTheAdaptersQuestionStillHandsOver() throws Exception {
    try (TestRun run = start()) {
      KafkaConsumer<?, ?> refusing = idleConsumer();
      refusing.close();
      afterAFailedRevocation(run, refusing).onPartitionsLost(first);
      awaitEntries(1);
      ConsumerRebalanceListener a = ownership(run.probe("a")).listener(refusing);
      a.onPartitionsAssigned(first);
      String before = stored();
      a.onPartitionsRevoked(first);
      while (stored().equals(before)) {
        Thread.sleep(20);
      }
      listener(run.probe("b")).onPartitionsAssigned(first);
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  @Test
  void settingsWithNoGroupAreRefused() {
    try (TestRun run = start()) {
      assertThatThrownBy(() -> new PartitionOwnership(run.probe("a"), "owns", Map.of()))
          .hasMessageContaining("group.id");
    }
  }

  private static TestRun start() {
    return TestRun.start(List.of(Overlaps.of("owns")));
  }

  private Map<String, Object> settings(Protocol protocol) {
    return Member.settings(broker.address(), topic, protocol, 45_000);
  }

  private String key() {
    return topic + "/" + topic + "-0";
  }

  private PartitionOwnership ownership(Probe probe) {
    return new PartitionOwnership(probe, "owns", settings(Protocol.EAGER));
  }

  private ConsumerRebalanceListener listener(Probe probe) throws Exception {
    return connected(ownership(probe).listener(idleConsumer()));
  }

  private KafkaConsumer<?, ?> consumerThatKeepsTheFirst() {
    KafkaConsumer<?, ?> consumer = idleConsumer();
    consumer.assign(first);
    return consumer;
  }

  private KafkaConsumer<?, ?> idleConsumer() {
    KafkaConsumer<?, ?> consumer =
        new KafkaConsumer<>(
            settings(Protocol.EAGER), new StringDeserializer(), new StringDeserializer());
    idle.add(consumer);
    return consumer;
  }
}
