package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;

/** Stamps each record inside {@code send}. Public only for Kafka: use {@link KafkaStamps}. */
public final class StampingInterceptor<K, V> implements ProducerInterceptor<K, V> {
  /** On a record of a transaction, whose commit no interceptor sees or can stamp. */
  static final String IN_TRANSACTION = "cutwatch-transaction";

  @SuppressWarnings("NullAway.Init")
  private Probe probe;

  private boolean commitLacksStamp;

  @Override
  public void configure(Map<String, ?> settings) {
    probe = KafkaStamps.probeIn(settings);
    commitLacksStamp =
        settings.get(ProducerConfig.TRANSACTIONAL_ID_CONFIG) != null
            && !KafkaStamps.isOn(KafkaStamps.SEND_COVERS_COMMIT, settings);
  }

  @Override
  public ProducerRecord<K, V> onSend(ProducerRecord<K, V> record) {
    // The caller may send its record again, or have copied a received record's headers into it.
    ProducerRecord<K, V> stamped =
        new ProducerRecord<>(
            record.topic(),
            record.partition(),
            record.timestamp(),
            record.key(),
            record.value(),
            record.headers());
    stamped.headers().remove(Probe.STAMP_HEADER).add(Probe.STAMP_HEADER, probe.stamp());
    stamped.headers().remove(IN_TRANSACTION);
    if (commitLacksStamp) {
      stamped.headers().add(IN_TRANSACTION, new byte[0]);
    }
    return stamped;
  }

  @Override
  public void onAcknowledgement(RecordMetadata metadata, Exception exception) {}

  @Override
  public void close() {}
}
