package io.cutwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.Probe;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @SuppressWarnings("deprecation") // The one constructor that every version has.
  private static WeakReference<byte[]> skipOne(AcceptingInterceptor<String, byte[]> interceptor) {
    byte[] value = new byte[1];
    var record = new ConsumerRecord<>("t", 0, 0, "key", value);
    var batch = new ConsumerRecords<>(Map.of(new TopicPartition("t", 0), List.of(record)));
    interceptor.onConsume(batch).forEach(each -> assertThat(each.topic()).isEqualTo("t"));
    return new WeakReference<>(value);
  }
}
