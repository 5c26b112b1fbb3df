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
import java.util.function.Function;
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
    assertAtFirstOfBuffer(
        Verdict.DETECTED,
        handover -> {
          var consumer = consumer(handover);
          List<ConsumerRecord<String, String>> buffer = new ArrayList<>();
          poll(consumer, handover).forEach(buffer::add);
          poll(consumer(handover), handover).forEach(record -> {});
          handover.release();
          poll(consumer, handover).forEach(buffer::add);
          return buffer;
        });
  }

  @Test
  @ExpectedToFail(
      value = "the calls are those of a program that acts on the second consumer's record unread",
      withExceptions = AssertionError.class)
  void aBufferThatTwoConsumersFillDoesNotHideAnOverlap() throws Exception {
    assertAtFirstOfBuffer(
        Verdict.DETECTED,
        handover -> aroundRelease(handover, consumer(handover), consumer(handover)));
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
          var grants = poll(consumer, handover, "grants", 1);
          switch (how) {
            case "topic" -> grants.forEach(each -> assertThat(each.topic()).isEqualTo("grants"));
            case "partition" -> grants.forEach(each -> assertThat(each.partition()).isOne());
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
    assertAtFirstOfBuffer(
        Verdict.DETECTED,
        handover -> {
          var buffer = aroundRelease(handover);
          for (var record : buffer.subList(0, asItIsFilled ? 2 : 1)) {
            assertThat(record.topic() + record.partition()).isEqualTo("t0");
          }
          return buffer;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyOfSeveralPartitionsDoesNotHideAnOverlap(boolean byPartition) throws Exception {
    assertAtFirstOfBuffer(Verdict.DETECTED, handover -> copyTwoPartitions(handover, byPartition));
  }

  @Test
  @ExpectedToFail(
      value = "the calls are those of a program that copies two partitions into one buffer",
      withExceptions = AssertionError.class)
  void aRecordThatIsKnownOnlyByItsPartitionIsAcceptedThoughAnOlderOneIsRead() throws Exception {
    aRecordThatWasToldApartIsNoPartOfACopy("partition");
  }

  private static List<ConsumerRecord<String, String>> copyTwoPartitions(
      Handover handover, boolean byPartition) {
    var consumer = consumer(handover);
    var first = poll(consumer, handover);
    handover.release();
    List<ConsumerRecord<String, String>> buffer = new ArrayList<>();
    for (var batch : List.of(first, poll(consumer, handover, "t", 1))) {
      if (byPartition) {
        batch.partitions().forEach(partition -> buffer.addAll(batch.records(partition)));
      } else {
        batch.forEach(buffer::add);
      }
    }
    if (!byPartition) {
      assertThat(buffer).map(ConsumerRecord::partition).containsExactly(0, 1);
    }
    return buffer;
  }

  @Test
  @ExpectedToFail(
      value = "the calls are those of a program that works through a buffer",
      withExceptions = AssertionError.class)
  void recordsThatAreOnlyCountedAreAcceptedThoughTheFirstIsRead() throws Exception {
    assertAtFirstOfBuffer(
        Verdict.NEVER_HELD,
        handover -> {
          var votes = aroundRelease(handover);
          assertThat(votes.size()).isEqualTo(2);
          return votes;
        });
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
          poll(consumer, handover, "other", 0)
              .forEach(record -> byTopic.put(record.topic(), record));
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
              poll(consumer, before, "t", 0).forEach(record -> {});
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
    poll(consumer, stamp, "t", 0).forEach(record -> {});
    return stamp;
  }

  /** The taker fills a buffer, reads only its first record, and takes the token. */
  private static void assertAtFirstOfBuffer(
      Verdict verdict, Function<Handover, List<ConsumerRecord<String, String>>> fill)
      throws Exception {
    assertOutcome(
        handover -> {
          read(fill.apply(handover).get(0));
          handover.take();
        },
        verdict,
        0);
  }

  private static List<ConsumerRecord<String, String>> aroundRelease(Handover handover) {
    var consumer = consumer(handover);
    return aroundRelease(handover, consumer, consumer);
  }

  /** A buffer of one record from before the release, and one from after it. */
  private static List<ConsumerRecord<String, String>> aroundRelease(
      Handover handover,
      AcceptingInterceptor<String, String> before,
      AcceptingInterceptor<String, String> after) {
    List<ConsumerRecord<String, String>> buffer = new ArrayList<>();
    poll(before, handover).forEach(buffer::add);
    handover.release();
    poll(after, handover).forEach(buffer::add);
    return buffer;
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
    return poll(consumer, handover, "t", 0);
  }

  private static ConsumerRecords<String, String> poll(
      AcceptingInterceptor<String, String> consumer,
      Handover handover,
      String topic,
      int partition) {
    return poll(consumer, requireNonNull(handover.giver()).stamp(), topic, partition);
  }

  private static ConsumerRecords<String, String> poll(
      AcceptingInterceptor<String, String> consumer, byte[] stamp, String topic, int partition) {
    var record = new ConsumerRecord<>(topic, partition, 0, "key", "value");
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
