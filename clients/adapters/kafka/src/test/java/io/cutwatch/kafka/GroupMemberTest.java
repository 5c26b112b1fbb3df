package io.cutwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.harness.Patience;
import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Owners of one partition, in generations that the test gives them. */
@Timeout(120)
@ExtendWith(Broker.Shared.class)
@Tag("slow")
class GroupMemberTest {
  private final Broker broker;
  private final TopicPartition partition;
  private final List<Owner> owners = new ArrayList<>();

  GroupMemberTest(Broker broker) throws Exception {
    this.broker = broker;
    this.partition = broker.newPartition();
  }

  private final class Owner {
    final Probe probe;
    final GroupMember member;
    int generation;

    Owner(TestRun run, String name) {
      probe = run.probe(name);
      StampGroup stamps =
          new StampGroup(partition.topic(), Map.of("bootstrap.servers", broker.address()));
      while (stamps.read() == null) {
        Thread.yield(); // As while a consumer joins its group.
      }
      member = new GroupMember(probe, "owns", "group", stamps);
      owners.add(this);
    }

    Owner take(int generation) {
      this.generation = generation;
      member.acquire(List.of(partition), generation);
      return this;
    }

    /** Returns once the write has ended, however long that takes. */
    void release() throws Exception {
      String before = stored();
      member.release(List.of(partition), generation, "revoked");
      while (stored().equals(before)) {
        Thread.sleep(10);
      }
    }

    void works(boolean value) {
      probe.keyedFlag("works").set(0, value);
    }
  }

  @AfterEach
  void disconnect() {
    owners.forEach(owner -> owner.member.close());
  }

  /** The work outlasts the release, and ends before the successor's begins only by luck. */
  @ParameterizedTest
  @CsvSource({"2, DETECTED", "3, INCOMPLETE", "-1, INCOMPLETE"})
  void aRaceIsPredictedOnlyIfNoOwnerCanHaveComeBetween(int generation, Verdict verdict)
      throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("works"), Overlaps.of("owns")))) {
      Owner a = new Owner(run, "a").take(1);
      a.works(true);
      a.release();
      a.works(false);
      new Owner(run, "b").take(generation).works(true);
      assertThat(Overlaps.verdict(run, "works")).isEqualTo(verdict);
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, DETECTED", "2, INCOMPLETE"})
  void anOwnerThatFindsNothingHasADoubtUnlessItsGroupIsNew(int generation, Verdict verdict) {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("works")))) {
      run.probe("a").keyedFlag("works").set(0, true);
      run.probe("a").keyedFlag("works").set(0, false);
      new Owner(run, "b").take(generation).works(true);
      assertThat(Overlaps.verdict(run, "works")).isEqualTo(verdict);
    }
  }

  @Test
  void anExpelledMemberOverlapsWithItsSuccessorAlone() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      new Owner(run, "z").take(1).release();
      Owner a = new Owner(run, "a").take(2);
      Owner b = new Owner(run, "b").take(3);
      a.release();
      b.release();
      new Owner(run, "c").take(4).release();
      assertThat(stored().split(" ")).as("the entries do not pile up").hasSize(1);
      assertThat(Overlaps.found(run, "owns")).singleElement().asString().endsWith(" a+b");
    }
  }

  /** An old value is what a lost write leaves, and what a stalled member's write puts back. */
  @ParameterizedTest
  @EnumSource
  void noLostOrLateWriteRaisesAFalseAlarm(StampKind kind) throws Exception {
    Random random = new Random(kind.ordinal());
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")), kind)) {
      List<String> earlier = new ArrayList<>(List.of(""));
      int generation = 1;
      for (int turn = 0; turn < 12; turn++) {
        new Owner(run, "p" + turn).take(generation).release();
        earlier.add(stored());
        if (random.nextBoolean()) {
          store(earlier.get(random.nextInt(earlier.size() - 1)));
        }
        generation += 1 + random.nextInt(2);
      }
      assertThat(Overlaps.verdict(run, "owns")).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  @Test
  void whatAnEarlierReleaseOfTheAdapterStoredIsPassedOver() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      store("1700000000000:AA,AA displaced held:0b1c");
      new Owner(run, "a").take(7).release();
      new Owner(run, "b").take(8);
      assertThat(stored()).startsWith("8~").doesNotContain(" ");
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  @Test
  void aStampThatTheBrokerHasNoRoomForIsADoubt() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = new Owner(run, "a").take(1);
      // Sound stamps, since anything else would be a gap by itself.
      String sound = "~" + run.probe("c").stampText() + " ";
      store(sound.repeat(4096 / sound.length()).trim());
      a.member.release(List.of(partition), 1, "revoked");
      new Owner(run, "b").take(2);
      assertThat(Overlaps.verdict(run, "owns")).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  /** The broker is paused, so the read outlasts any limit, however slow the machine. */
  @Test
  void aReadThatMissesTheRealLimitIsADoubt() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      new Owner(run, "a").take(1).release();
      Owner b = new Owner(run, "b");
      AutoCloseable pause = broker.pause();
      try (pause) {
        Patience.real(() -> b.take(2));
      }
      assertThat(Overlaps.verdict(run, "owns")).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  private String stored() throws Exception {
    return broker.storedEntries(partition.topic(), partition);
  }

  private void store(String entries) throws Exception {
    broker
        .admin()
        .alterConsumerGroupOffsets(
            partition.topic() + ".cutwatch", Map.of(partition, new OffsetAndMetadata(0, entries)))
        .all()
        .get();
  }
}
