package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/** Stamps each record inside {@code send}. Public only for Kafka: use {@link KafkaStamps}. */
public final class StampingInterceptor<K, V> implements ProducerInterceptor<K, V> {
  /** On a record of a transaction, whose commit no interceptor sees or can stamp. */
  static final String IN_TRANSACTION = "cutwatch-transaction";

  @SuppressWarnings("NullAway.Init")
  private Probe probe;

  @SuppressWarnings("NullAway.Init")
  private SizeLimits limits;

  private boolean commitLacksStamp;

  @Override
  public void configure(Map<String, ?> settings) {
    probe = KafkaStamps.probeIn(settings);
    limits = new SizeLimits(settings);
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
    Headers headers =
        stamped
            .headers()
            .remove(Probe.STAMP_HEADER)
            .remove(IN_TRANSACTION)
            .remove(KafkaStamps.NO_ROOM);
    long room = limits.roomIn(stamped);
    long roomForStamp = room - (commitLacksStamp ? SizeLimits.headerBytes(IN_TRANSACTION, 0) : 0);
    if (fits(KafkaStamps.lostStamp(), roomForStamp)) {
      headers.add(new StampHeader(probe, roomForStamp));
      if (commitLacksStamp) {
        headers.add(IN_TRANSACTION, new byte[0]);
      }
    } else if (room >= SizeLimits.headerBytes(KafkaStamps.NO_ROOM, 0)) {
      headers.add(KafkaStamps.NO_ROOM, new byte[0]);
    } else {
      probe.sendLost();
    }
    return stamped;
  }

  private static boolean fits(byte[] stamp, long room) {
    return SizeLimits.headerBytes(Probe.STAMP_HEADER, stamp.length) <= room;
  }

  /**
   * Takes its stamp when it is first read. The producer does that inside {@code send}, after the
   * serializers and the partitioner, which are the program's code.
   */
  private static final class StampHeader implements Header {
    private final Probe probe;
    private final long room;
    private byte @Nullable [] stamp;

    StampHeader(Probe probe, long room) {
      this.room = room;
      this.probe = probe;
    }

    @Override
    public String key() {
      return Probe.STAMP_HEADER;
    }

    @Override
    public synchronized byte[] value() {
      if (stamp == null) {
        byte[] taken = probe.stamp();
        stamp = fits(taken, room) ? taken : KafkaStamps.lostStamp();
      }
      return stamp;
    }
  }

  @Override
  public void onAcknowledgement(RecordMetadata metadata, Exception exception) {}

  @Override
  public void close() {}
}
