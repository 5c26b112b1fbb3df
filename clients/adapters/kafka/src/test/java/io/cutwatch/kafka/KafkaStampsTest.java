package io.cutwatch.kafka;

import static io.cutwatch.harness.Handover.assertOrderedByStamps;
import static io.cutwatch.harness.Handover.assertOutcome;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.cutwatch.harness.Library;
import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
@ExtendWith(Broker.Shared.class)
class KafkaStampsTest {
  /** Makes all that is sent before the producer closes into one compressed batch. */
  private static final Map<String, Object> ONE_BATCH =
      Map.of("linger.ms", 10_000, "compression.type", "gzip");

  private final Broker broker;

  KafkaStampsTest(Broker broker) {
    this.broker = broker;
  }

  @Test
  void eachRecordOfABatchHasItsOwnStamp() throws Exception {
    assertOrderedByStamps(handover -> oneBatch(handover, handover.giver(), 5));
  }

  /** A producer counts 87 bytes beside such a value, and takes 1 MiB. */
  @ParameterizedTest
  @CsvSource({"90, INCOMPLETE", "118, INCOMPLETE", "300, NEVER_HELD"})
  void aRecordWithNoRoomForItsStampIsSentWithADoubt(int below, Verdict verdict) throws Exception {
    assertOutcome(handover -> sendNearTheLimit(handover, below), verdict, 0);
  }

  @Test
  void theVeryLargestRecordIsSentToo() throws Exception {
    try (TestRun run = TestRun.start(List.of());
        var producer = broker.producer(run.probe("a"), Map.of())) {
      var largest =
          new ProducerRecord<String, String>(broker.newTopic(1), "x".repeat((1 << 20) - 87));
      assertThat(producer.send(largest).get().offset()).isZero();
    }
  }

  @Test
  void aRecordWithNoRoomEvenForAMarkIsADoubt() throws Exception {
    assertOutcome(handover -> sendNearTheLimit(handover, 87), Verdict.INCOMPLETE, 0);
  }

  /** Only its sender can tell, so the consumer counts it as unstamped. */
  @Test
  void soIsOneUnderAnotherLimitThanTheDefault() throws Exception {
    assertOutcome(handover -> sendNearTheLimit(handover, 87, 1 << 19), Verdict.INCOMPLETE, 1);
  }

  @Test
  @ExpectedToFail
  void aRecordWhoseSizeOnlyItsSerializerKnowsIsSentNearTheLimit() throws Exception {
    try (TestRun run = TestRun.start(List.of());
        var producer = producerWith(run.probe("a"), (topic, size) -> new byte[size])) {
      var large = new ProducerRecord<String, Integer>(broker.newTopic(1), (1 << 20) - 100);
      assertThatCode(producer.send(large)::get).doesNotThrowAnyException();
    }
  }

  private void sendNearTheLimit(Handover handover, int below) throws Exception {
    sendNearTheLimit(handover, below, 1 << 20);
  }

  private void sendNearTheLimit(Handover handover, int below, int limit) throws Exception {
    TopicPartition partition = broker.newPartition();
    try (var producer = broker.producer(handover.giver(), Map.of("max.request.size", limit));
        var consumer = broker.consumer(handover.taker(), partition, Map.of())) {
      handover.release();
      producer.send(new ProducerRecord<>(partition.topic(), "x".repeat(limit - below))).get();
      if (limit != 1 << 20) {
        handover.awaitShipped(); // The sender's doubt protects only matches that are checked later.
      }
      takeAt(0, consumer, handover);
    }
  }

  @Test
  void aRecordsStampCoversWhatItsSerializerDid() throws Exception {
    assertOutcome(
        handover -> {
          TopicPartition partition = broker.newPartition();
          Serializer<Integer> releasing =
              (topic, size) -> {
                handover.release();
                return new byte[size];
              };
          try (var producer = producerWith(requireNonNull(handover.giver()), releasing);
              var consumer = broker.consumer(handover.taker(), partition, Map.of())) {
            producer.send(new ProducerRecord<>(partition.topic(), 1)).get();
            takeAt(0, consumer, handover);
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  private KafkaProducer<String, Integer> producerWith(Probe probe, Serializer<Integer> values) {
    Map<String, Object> settings = Map.of("bootstrap.servers", broker.address());
    return new KafkaProducer<>(
        KafkaStamps.producer(probe, settings), new StringSerializer(), values);
  }

  @Test
  void aLaterRecordOfTheBatchDoesNotHideAnOverlap() throws Exception {
    assertOutcome(handover -> oneBatch(handover, handover.giver(), 4), Verdict.DETECTED, 0);
  }

  @Test
  void theIteratorTellsOfARecordAsSoonAsItSaysThatThereIsOne() throws Exception {
    assertOrderedByStamps(handover -> takeAfter(handover, batch -> skip(5, batch).hasNext()));
    assertOrderedByStamps(handover -> takeAfter(handover, batch -> skip(6, batch)));
    assertOutcome(handover -> takeAfter(handover, batch -> skip(5, batch)), Verdict.DETECTED, 0);
  }

  private static Iterator<?> skip(int records, ConsumerRecords<?, ?> batch) {
    Iterator<?> iterator = batch.iterator();
    for (int i = 0; i < records; i++) {
      iterator.next();
    }
    return iterator;
  }

  static List<Named<Look>> looksAtTheWholeBatch() {
    return List.of(
        named("count", ConsumerRecords::count),
        named("partitions", ConsumerRecords::partitions),
        named("by topic", batch -> batch.records("another")),
        named("by partition", batch -> batch.records(new TopicPartition("another", 0))),
        named("a copy", batch -> StreamSupport.stream(batch.spliterator(), false).toList()));
  }

  @ParameterizedTest
  @MethodSource("looksAtTheWholeBatch")
  void whateverTellsOfTheWholeBatchAcceptsItAll(Look look) throws Exception {
    assertOutcome(handover -> takeAfter(handover, look), Verdict.NEVER_HELD, 0);
  }

  @Test
  @Tag("kafka-4")
  void soDoItsNextOffsets() throws Exception {
    whateverTellsOfTheWholeBatchAcceptsItAll(batch -> batch.nextOffsets());
  }

  interface Look {
    Object at(ConsumerRecords<String, String> batch);
  }

  /** Ten records, with the release before the sixth. */
  private void takeAfter(Handover handover, Look look) throws Exception {
    TopicPartition partition = produce(handover.giver(), 10, 5, handover::release);
    try (var consumer = broker.consumer(handover.taker(), partition, Map.of())) {
      look.at(poll(consumer));
      handover.take();
    }
  }

  @Test
  void aCopiedBatchHidesNoOverlapInRealTime() throws Exception {
    assertOutcome(
        handover -> {
          TopicPartition partition = produce(handover.giver(), 10, 5, () -> {});
          try (var consumer = broker.consumer(handover.taker(), partition, Map.of())) {
            List<ConsumerRecord<String, String>> copy = new ArrayList<>();
            poll(consumer).forEach(copy::add);
            assertThat(copy).hasSize(10);
            handover.take();
            handover.release();
          }
        },
        Verdict.DETECTED,
        0);
  }

  /** The buffer outlives its polls and its consumer, and another thread works through it. */
  @ParameterizedTest
  @CsvSource({"record 4, DETECTED", "record 5, NEVER_HELD"})
  void aProgramThatAcceptsEachRecordItselfMayCopyItsBatches(String takenAt, Verdict verdict)
      throws Exception {
    Map<String, Object> settings =
        Map.of("max.poll.records", 3, KafkaStamps.PROGRAM_ACCEPTS, "true");
    assertOutcome(
        handover -> {
          Probe taker = requireNonNull(handover.taker());
          TopicPartition partition = produce(handover.giver(), 10, 5, handover::release);
          List<ConsumerRecord<String, String>> buffer = new ArrayList<>();
          try (var consumer = broker.consumer(taker, partition, settings)) {
            while (buffer.size() < 10) {
              buffer.addAll(poll(consumer).records(partition));
            }
          }
          Runnable work =
              () -> {
                for (ConsumerRecord<String, String> record : buffer) {
                  KafkaStamps.accept(taker, record);
                  if (record.value().equals(takenAt)) {
                    handover.take();
                  }
                }
              };
          CompletableFuture.runAsync(work).join();
        },
        verdict,
        0);
  }

  @Test
  void theProgramsOwnInterceptorActsAfterTheStamp() throws Exception {
    assertOrderedByStamps(
        handover -> {
          TopicPartition partition = produce(handover.giver(), 10, 5, handover::release);
          Map<String, Object> settings =
              Map.of("interceptor.classes", TakesAtTheSixth.class.getName(), "handover", handover);
          try (var consumer = broker.consumer(handover.taker(), partition, settings)) {
            poll(consumer);
          }
        });
  }

  /** An interceptor of the program's. */
  public static final class TakesAtTheSixth implements ConsumerInterceptor<String, String> {
    private Runnable take = () -> {};

    @Override
    public void configure(Map<String, ?> settings) {
      take = ((Handover) requireNonNull(settings.get("handover")))::take;
    }

    @Override
    public ConsumerRecords<String, String> onConsume(ConsumerRecords<String, String> batch) {
      for (ConsumerRecord<String, String> record : batch) {
        if (record.offset() == 5) {
          take.run();
        }
      }
      return batch;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void close() {}
  }

  @Test
  void recordsWithNoStampAreCountedOnce() throws Exception {
    assertOutcome(handover -> oneBatch(handover, null, 5), Verdict.DETECTED, 10);
  }

  @Test
  void aBatchThatIsNotEmptyIsNewsOfItsFirstRecord() throws Exception {
    assertOrderedByStamps(
        handover -> {
          TopicPartition partition = produce(handover.giver(), 1, 0, handover::release);
          try (var consumer = broker.consumer(handover.taker(), partition, Map.of())) {
            poll(consumer);
            handover.take();
          }
        });
  }

  @Test
  void aRecordThatIsDeliveredAgainIsAcceptedByItsNewConsumer() throws Exception {
    assertOrderedByStamps(
        handover -> {
          TopicPartition partition = produce(handover.giver(), 10, 5, handover::release);
          try (var failing = broker.consumer(handover.giver(), partition, Map.of())) {
            poll(failing).forEach(record -> {});
            failing.commitSync(Map.of(partition, new OffsetAndMetadata(3)));
          }
          try (var consumer = broker.consumer(handover.taker(), partition, Map.of())) {
            takeAt(5, consumer, handover);
            consumer.seek(partition, 0);
            assertThat(poll(consumer).records(partition)).hasSize(10).doesNotContainNull();
          }
        });
  }

  @Test
  void aLaggingConsumerLearnsOnlyWhatItHasRead() throws Exception {
    assertOrderedByStamps(handover -> lagging(handover, 4_000));
    assertOutcome(handover -> lagging(handover, 3_999), Verdict.DETECTED, 0);
  }

  @Test
  void aRecordThatIsSentTwiceGetsANewStamp() throws Exception {
    assertOrderedByStamps(
        handover -> {
          TopicPartition partition = broker.newPartition();
          ProducerRecord<String, String> record = new ProducerRecord<>(partition.topic(), "same");
          record.headers().add(Probe.STAMP_HEADER, new byte[] {1}).add("mine", new byte[] {2});
          try (var producer = broker.producer(handover.giver(), Map.of())) {
            producer.send(record).get();
            handover.release();
            producer.send(record).get();
          }
          try (var consumer = broker.consumer(handover.taker(), partition, Map.of())) {
            assertThat(takeAt(1, consumer, handover).headers().lastHeader("mine").value())
                .containsExactly(2);
          }
        });
  }

  @Test
  void aMatchThatDependsOnACommitIsAGap() throws Exception {
    Handover.assertGapAtTaker(this::releaseBeforeCommit, 0);
  }

  @Test
  void aCommitThatNoMatchDependsOnLeavesNoGap() throws Exception {
    assertOrderedByStamps(handover -> transact(handover, false, false, "read_committed"));
  }

  @Test
  void aCommitHidesNoOverlapInRealTime() throws Exception {
    assertOutcome(
        handover -> {
          takeAGrant(handover, commitAGrant(handover.giver(), false, () -> {}), "read_committed");
          handover.release();
        },
        Verdict.DETECTED,
        0);
  }

  @ParameterizedTest
  @CsvSource({"true, read_committed", "false, read_uncommitted"})
  void aCommitThatNobodyReliesOnIsNoDoubt(boolean covered, String isolation) throws Exception {
    assertOrderedByStamps(handover -> transact(handover, false, covered, isolation));
    assertOutcome(handover -> transact(handover, true, covered, isolation), Verdict.DETECTED, 0);
  }

  @ParameterizedTest
  @EnumSource
  void anotherRunsCommitIsNoDoubt(StampKind itsKind) throws Exception {
    TopicPartition leftOver;
    try (TestRun earlier = TestRun.start(List.of(), itsKind)) {
      leftOver = commitAGrant(earlier.probe("source"), false, () -> {});
    }
    assertOutcome(
        handover -> {
          handover.release(); // Nothing tells the taker, so a doubt would make this match a gap.
          try (var consumer =
              broker.consumer(
                  handover.taker(), leftOver, Map.of("isolation.level", "read_committed"))) {
            assertThat(poll(consumer)).extracting(ConsumerRecord::value).containsExactly("grant");
          }
          handover.take();
        },
        Verdict.DETECTED,
        1);
  }

  private void releaseBeforeCommit(Handover handover) throws Exception {
    transact(handover, true, false, "read_committed");
  }

  private void transact(Handover handover, boolean releasesLate, boolean covered, String isolation)
      throws Exception {
    if (!releasesLate) {
      handover.release();
    }
    TopicPartition partition = commitAGrant(handover.giver(), covered, handover::release);
    takeAGrant(handover, partition, isolation);
  }

  private void takeAGrant(Handover handover, TopicPartition partition, String isolation) {
    try (var consumer =
        broker.consumer(handover.taker(), partition, Map.of("isolation.level", isolation))) {
      takeAt(0, consumer, handover);
    }
  }

  private TopicPartition commitAGrant(@Nullable Probe probe, boolean covered, Runnable beforeCommit)
      throws Exception {
    TopicPartition partition = broker.newPartition();
    Map<String, Object> settings = new HashMap<>(Map.of("transactional.id", partition.topic()));
    if (covered) {
      settings.put(KafkaStamps.SEND_COVERS_COMMIT, "true");
    }
    try (var producer = broker.producer(probe, settings)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(partition.topic(), "grant"));
      beforeCommit.run();
      producer.commitTransaction();
    }
    return partition;
  }

  /** The manual's recipe for a partition that moves between consumers. */
  @Test
  void aStampInACommittedOffsetOrdersTwoOwners() throws Exception {
    assertOrderedByStamps(
        handover -> {
          TopicPartition partition = produce(null, 1, 0, () -> {});
          Probe giver = handover.giver();
          Probe taker = handover.taker();
          try (var before = broker.consumer(giver, partition, Map.of());
              var after = broker.consumer(taker, partition, Map.of())) {
            handover.release();
            String stamp = giver == null ? "" : giver.stampText();
            before.commitSync(Map.of(partition, new OffsetAndMetadata(1, stamp)));
            String stored = after.committed(Set.of(partition)).get(partition).metadata();
            if (taker != null) {
              taker.acceptText(stored);
            }
            handover.take();
          }
        });
  }

  @Test
  void theIntendedVersionIsTested() {
    Library.assertVersionOf(KafkaConsumer.class);
  }

  @Test
  @Tag("kafka-4")
  void aBatchKeepsItsNextOffsets() throws Exception {
    TopicPartition partition = produce(null, 10, 0, () -> {});
    try (TestRun run = TestRun.start(List.of());
        var consumer = broker.consumer(run.probe("p"), partition, Map.of())) {
      assertThat(poll(consumer).nextOffsets().get(partition).offset()).isEqualTo(10);
    }
  }

  @Test
  void theDefaultsOfPropertiesAreKept() {
    Properties defaults = new Properties();
    defaults.putAll(Map.of("acks", "1", "linger.ms", "1", "interceptor.classes", "a.A"));
    Properties settings = new Properties(defaults);
    settings.put("linger.ms", 2);
    try (TestRun run = TestRun.start(List.of())) {
      assertThat(KafkaStamps.consumer(run.probe("p"), settings))
          .containsEntry("acks", "1")
          .containsEntry("linger.ms", 2)
          .containsEntry(
              "interceptor.classes", List.of(AcceptingInterceptor.class.getName(), "a.A"));
    }
    assertThat(KafkaStamps.producer(Probe.builder("idle").run("").open(), settings))
        .isEqualTo(Map.of("acks", "1", "linger.ms", 2, "interceptor.classes", "a.A"));
  }

  @Test
  void theUsersInterceptorsAreKept() {
    try (TestRun run = TestRun.start(List.of())) {
      assertThat(KafkaStamps.producer(run.probe("p"), Map.of("interceptor.classes", "a.A, b.B")))
          .containsEntry(
              "interceptor.classes", List.of("a.A", "b.B", StampingInterceptor.class.getName()));
    }
  }

  @Test
  void anInterceptorThatIsNamedByHandSaysWhatToDo() {
    Map<String, Object> byHand = Map.of("interceptor.classes", StampingInterceptor.class.getName());
    assertThatThrownBy(() -> broker.producer(null, byHand))
        .rootCause()
        .hasMessageContaining("KafkaStamps.producer");
  }

  /** Ten records, with the release before the sixth. */
  private void oneBatch(Handover handover, @Nullable Probe atProducer, long takenAt)
      throws Exception {
    TopicPartition partition = produce(atProducer, 10, 5, handover::release);
    try (var consumer = broker.consumer(handover.taker(), partition, Map.of())) {
      ConsumerRecords<String, String> batch = poll(consumer);
      for (ConsumerRecord<String, String> record : batch) {
        if (record.offset() == takenAt) {
          handover.take();
        }
      }
      assertThat(batch.records(partition.topic())).hasSize(10);
    }
  }

  /** The consumer starts once the producer has gone, and has fetched far more than it has read. */
  private void lagging(Handover handover, long takenAt) throws Exception {
    TopicPartition partition = produce(handover.giver(), 5_000, 4_000, handover::release);
    try (var consumer =
        broker.consumer(handover.taker(), partition, Map.of("max.poll.records", 7))) {
      takeAt(takenAt, consumer, handover);
    }
  }

  private TopicPartition produce(
      @Nullable Probe probe, int records, int releaseBefore, Runnable release) throws Exception {
    TopicPartition partition = broker.newPartition();
    try (var producer = broker.producer(probe, ONE_BATCH)) {
      for (int i = 0; i < records; i++) {
        if (i == releaseBefore) {
          release.run();
        }
        producer.send(new ProducerRecord<>(partition.topic(), "record " + i));
      }
    }
    return partition;
  }

  private static ConsumerRecord<String, String> takeAt(
      long offset, KafkaConsumer<String, String> consumer, Handover handover) {
    while (true) {
      for (ConsumerRecord<String, String> record : poll(consumer)) {
        if (record.offset() == offset) {
          handover.take();
          return record;
        }
      }
    }
  }

  private static ConsumerRecords<String, String> poll(KafkaConsumer<String, String> consumer) {
    ConsumerRecords<String, String> batch = consumer.poll(Duration.ofSeconds(30));
    assertThat(batch.isEmpty()).as("the batch is empty").isFalse();
    return batch;
  }
}
