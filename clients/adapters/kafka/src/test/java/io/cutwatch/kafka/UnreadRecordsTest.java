package io.cutwatch.kafka;

import static io.cutwatch.harness.Handover.assertOutcome;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.cutwatch.probe.Probe;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class UnreadRecordsTest {
  @Test
  void aSkippedRecordIsNotKeptPastTheNextBatch(@TempDir Path spool) {
    try (Probe probe = Probe.builder("sink").run("r").spool(spool).open();
        var interceptor = new AcceptingInterceptor<String, byte[]>()) {
      interceptor.configure(KafkaStamps.consumer(probe, Map.of()));
      WeakReference<byte[]> skipped = skipOne(interceptor);
      skipOne(interceptor);

      System.gc();

      assertThat(skipped.get()).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 0, DETECTED", "2, 1, NEVER_HELD", "30000, 0, DETECTED", "30000, 1, NEVER_HELD"})
  void aBufferOfAnyLengthIsAcceptedAsItIsRead(int length, int takenAt, Verdict verdict)
      throws Exception {
    assertOutcome(
        handover -> {
          var consumer = consumer(handover);
          List<ConsumerRecord<String, String>> buffer = new ArrayList<>();
          poll(consumer, handover).forEach(buffer::add);
          handover.release();
          while (buffer.size() < length) {
            poll(consumer, handover).forEach(buffer::add);
          }
          System.gc();
          poll(consumer, handover).forEach(buffer::add);
          buffer.subList(0, takenAt + 1).forEach(UnreadRecordsTest::read);
          handover.take();
        },
        verdict,
        0);
  }

  @Test
  void aBufferThatIsToppedUpAsItIsReadDoesNotHideAnOverlap() throws Exception {
    assertOutcome(
        handover -> {
          var consumer = consumer(handover);
          List<ConsumerRecord<String, String>> buffer = new ArrayList<>();
          poll(consumer, handover).forEach(buffer::add);
          poll(consumer, handover).forEach(buffer::add);
          read(buffer.get(0));
          handover.release();
          poll(consumer, handover).forEach(buffer::add);
          read(buffer.get(1));
          handover.take();
        },
        Verdict.DETECTED,
        0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readingABufferDoesNotPutBackAnotherConsumersRecord(boolean leavesItsBatch) throws Exception {
    assertOutcome(
        handover -> {
          var order = poll(consumer(handover), handover).iterator().next();
          handover.release();
          var grants = poll(consumer(handover), handover);
          if (leavesItsBatch) {
            grants.forEach(grant -> {});
          }
          read(order);
          handover.take();
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void anotherConsumersRecordDoesNotSplitABuffer() throws Exception {
    assertOutcome(
        handover -> {
          var consumer = consumer(handover);
          List<ConsumerRecord<String, String>> buffer = new ArrayList<>();
          poll(consumer, handover).forEach(buffer::add);
          poll(consumer(handover), handover).forEach(record -> {});
          handover.release();
          poll(consumer, handover).forEach(buffer::add);
          read(buffer.get(0));
          handover.take();
        },
        Verdict.DETECTED,
        0);
  }

  @Test
  @ExpectedToFail(
      value = "the calls are those of a program that acts on the second consumer's record unread",
      withExceptions = AssertionError.class)
  void aBufferThatTwoConsumersFillDoesNotHideAnOverlap() throws Exception {
    assertOutcome(
        handover -> {
          List<ConsumerRecord<String, String>> buffer = new ArrayList<>();
          poll(consumer(handover), handover).forEach(buffer::add);
          handover.release();
          poll(consumer(handover), handover).forEach(buffer::add);
          read(buffer.get(0));
          handover.take();
        },
        Verdict.DETECTED,
        0);
  }

  @Test
  void anUnreadRecordIsAcceptedThoughAnOlderOneOfItsConsumerIsRead() throws Exception {
    assertOutcome(
        handover -> {
          var consumer = consumer(handover);
          var order = poll(consumer, handover).iterator().next();
          handover.release();
          poll(consumer, handover).forEach(grant -> assertThat(grant.topic()).isEqualTo("t"));
          read(order);
          handover.take();
        },
        Verdict.NEVER_HELD,
        0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"topic", "by topic", "by partition", "not empty"})
  void aRecordThatWasToldApartIsNoPartOfACopy(String how) throws Exception {
    assertOutcome(
        handover -> {
          var consumer = consumer(handover);
          var order = poll(consumer, handover).iterator().next();
          assertThat(order.topic()).isEqualTo("t");
          assertThat(order.partition()).isZero();
          handover.release();
          var grant = new ConsumerRecord<>("grants", 1, 0, "key", "value");
          grant.headers().add(Probe.STAMP_HEADER, requireNonNull(handover.giver()).stamp());
          var grants = consumer.onConsume(batchOf(grant));
          switch (how) {
            case "topic" -> grants.forEach(each -> assertThat(each.topic()).isEqualTo("grants"));
            case "by topic" -> grants.records("grants").forEach(each -> {});
            case "by partition" ->
                grants.records(new TopicPartition("grants", 1)).forEach(each -> {});
            default -> assertThat(grants.isEmpty()).isFalse();
          }
          read(order);
          handover.take();
        },
        Verdict.NEVER_HELD,
        0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLookAtWhereEachRecordCameFromDoesNotSplitABuffer(boolean asItIsFilled) throws Exception {
    assertOutcome(
        handover -> {
          var consumer = consumer(handover);
          List<ConsumerRecord<String, String>> buffer = new ArrayList<>();
          poll(consumer, handover).forEach(buffer::add);
          handover.release();
          poll(consumer, handover).forEach(buffer::add);
          for (var record : buffer.subList(0, asItIsFilled ? 2 : 1)) {
            assertThat(record.topic() + record.partition()).isEqualTo("t0");
          }
          read(buffer.get(0));
          handover.take();
        },
        Verdict.DETECTED,
        0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyOfSeveralPartitionsDoesNotHideAnOverlap(boolean byPartition) throws Exception {
    assertOutcome(handover -> copyTwoPartitions(handover, byPartition), Verdict.DETECTED, 0);
  }

  @Test
  @ExpectedToFail(
      value = "the calls are those of a program that copies two partitions into one buffer",
      withExceptions = AssertionError.class)
  void aRecordThatIsKnownOnlyByItsPartitionIsAcceptedThoughAnOlderOneIsRead() throws Exception {
    assertOutcome(handover -> copyTwoPartitions(handover, false), Verdict.NEVER_HELD, 0);
  }

  private static void copyTwoPartitions(Handover handover, boolean byPartition) {
    var consumer = consumer(handover);
    var first = poll(consumer, handover);
    handover.release();
    var other = new ConsumerRecord<>("t", 1, 0, "key", "value");
    other.headers().add(Probe.STAMP_HEADER, requireNonNull(handover.giver()).stamp());
    List<ConsumerRecord<String, String>> buffer = new ArrayList<>();
    for (var batch : List.of(first, consumer.onConsume(batchOf(other)))) {
      if (byPartition) {
        batch.partitions().forEach(partition -> buffer.addAll(batch.records(partition)));
      } else {
        batch.forEach(buffer::add);
      }
    }
    if (!byPartition) {
      assertThat(buffer).map(ConsumerRecord::partition).containsExactly(0, 1);
    }
    read(buffer.get(0));
    handover.take();
  }

  @Test
  @ExpectedToFail(
      value = "the calls are those of a program that works through a buffer",
      withExceptions = AssertionError.class)
  void recordsThatAreOnlyCountedAreAcceptedThoughTheFirstIsRead() throws Exception {
    assertOutcome(
        handover -> {
          var consumer = consumer(handover);
          List<ConsumerRecord<String, String>> votes = new ArrayList<>();
          poll(consumer, handover).forEach(votes::add);
          handover.release();
          poll(consumer, handover).forEach(votes::add);
          read(votes.get(0));
          if (votes.size() == 2) {
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  @ExpectedToFail(
      value = "the calls are those of a program that acts on the other topic's record unread",
      withExceptions = AssertionError.class)
  void buffersThatAreSortedByTopicDoNotHideAnOverlap() throws Exception {
    assertOutcome(
        handover -> {
          var consumer = consumer(handover);
          Map<String, ConsumerRecord<String, String>> byTopic = new HashMap<>();
          poll(consumer, handover).forEach(record -> byTopic.put(record.topic(), record));
          handover.release();
          var other = new ConsumerRecord<>("other", 0, 0, "key", "value");
          other.headers().add(Probe.STAMP_HEADER, requireNonNull(handover.giver()).stamp());
          consumer.onConsume(batchOf(other)).forEach(record -> byTopic.put(record.topic(), record));
          read(requireNonNull(byTopic.get("t")));
          handover.take();
        },
        Verdict.DETECTED,
        0);
  }

  @Test
  void aRecordThatWasSkippedBeforeItsConsumerClosedIsAccepted() throws Exception {
    assertOutcome(
        handover -> {
          try (var consumer = consumer(handover)) {
            handover.release();
            poll(consumer, handover).forEach(record -> {});
          }
          System.gc();
          handover.take();
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void theStampsOfSkippedRecordsAreAcceptedAndLetGo() throws Exception {
    assertOutcome(
        handover -> {
          var consumer = consumer(handover);
          byte[] before = requireNonNull(handover.giver()).stamp();
          handover.release();
          var skipped = new WeakReference<>(stampOfSkipped(consumer, handover));
          while (!skipped.refersTo(null)) {
            for (int i = 0; i < 10_000; i++) {
              poll(consumer, before).forEach(record -> {});
            }
            System.gc();
          }
          handover.take();
        },
        Verdict.NEVER_HELD,
        0);
  }

  private static byte[] stampOfSkipped(
      AcceptingInterceptor<String, String> consumer, Handover handover) {
    byte[] stamp = requireNonNull(handover.giver()).stamp().clone();
    poll(consumer, stamp).forEach(record -> {});
    return stamp;
  }

  private static void read(ConsumerRecord<String, String> record) {
    assertThat(record.value()).isEqualTo("value");
  }

  private static AcceptingInterceptor<String, String> consumer(Handover handover) {
    var interceptor = new AcceptingInterceptor<String, String>();
    interceptor.configure(KafkaStamps.consumer(requireNonNull(handover.taker()), Map.of()));
    return interceptor;
  }

  private static ConsumerRecords<String, String> poll(
      AcceptingInterceptor<String, String> consumer, Handover handover) {
    return poll(consumer, requireNonNull(handover.giver()).stamp());
  }

  private static ConsumerRecords<String, String> poll(
      AcceptingInterceptor<String, String> consumer, byte[] stamp) {
    var record = new ConsumerRecord<>("t", 0, 0, "key", "value");
    record.headers().add(Probe.STAMP_HEADER, stamp);
    return consumer.onConsume(batchOf(record));
  }

  @SuppressWarnings({"deprecation", "removal"}) // The one constructor that every version has.
  private static <V> ConsumerRecords<String, V> batchOf(ConsumerRecord<String, V> record) {
    return new ConsumerRecords<>(
        Map.of(new TopicPartition(record.topic(), record.partition()), List.of(record)));
  }

  private static WeakReference<byte[]> skipOne(AcceptingInterceptor<String, byte[]> interceptor) {
    byte[] value = new byte[1];
    var record = new ConsumerRecord<>("t", 0, 0, "key", value);
    interceptor.onConsume(batchOf(record)).forEach(each -> assertThat(each.topic()).isEqualTo("t"));
    return new WeakReference<>(value);
  }
}
