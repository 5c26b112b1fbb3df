package io.cutwatch.agent.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.agent.tcp.Inbox.Heard;
import io.cutwatch.agent.tcp.Notice.Kind;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InboxesTest {
  private static final InetSocketAddress AGENT = at(9);
  private static final Flow FLOW = Flow.of(at(1), at(2));

  private final Inboxes inboxes = new Inboxes();

  private static InetSocketAddress at(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  private static Notice notice(Kind kind, Flow flow, long sender, long start, long end, int time) {
    return new Notice(
        kind, flow, sender, 0, start, end, ByteBuffer.allocate(4).putInt(time).array());
  }

  private static int time(Heard heard, int before) {
    return heard.stamp() == null
        ? before
        : Math.max(before, ByteBuffer.wrap(heard.stamp()).getInt());
  }

  @Test
  void aReadNeverHearsOfALaterWriteAndIsADoubtUnlessItHeardOfItsOwn() {
    int whole = 0;
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      List<Integer> writeOfByte = new ArrayList<>();
      List<Notice> network = new ArrayList<>();
      Inbox inbox = inboxes.claim(FLOW);
      for (int step = 1, read = 0, heardOf = 0; step < 100; step++) {
        int start = writeOfByte.size();
        writeOfByte.addAll(Collections.nCopies(1 + random.nextInt(5), step));
        for (int copies = random.nextInt(3); copies > 0; copies--) {
          network.add(notice(Kind.BYTES, FLOW, seed, start, writeOfByte.size(), step));
        }
        while (!network.isEmpty() && random.nextInt(4) > 0) {
          inboxes.file(network.remove(random.nextInt(network.size())), AGENT);
        }
        read += 1 + random.nextInt(writeOfByte.size() - read);
        Heard heard = inboxes.hearUpTo(inbox, read);
        heardOf = time(heard, heardOf);
        assertThat(heardOf).as("seed %d", seed).isLessThanOrEqualTo(writeOfByte.get(read - 1));
        assertThat(heard.isWhole())
            .as("seed %d", seed)
            .isEqualTo(heardOf == writeOfByte.get(read - 1));
        whole += heard.isWhole() ? 1 : 0;
      }
      inboxes.close(inbox);
    }
    assertThat(whole).isBetween(5_000, 45_000);
  }

  @Test
  void lateNoticesOfAClosedConnectionDoNotCoverTheNextWithItsEnds() {
    Inbox old = inboxes.claim(FLOW);
    inboxes.file(notice(Kind.BYTES, FLOW, 1, 0, 5, 1), AGENT);
    inboxes.close(old);
    Inbox next = inboxes.claim(FLOW);
    inboxes.file(notice(Kind.BYTES, FLOW, 1, 5, 9, 2), AGENT);
    inboxes.file(notice(Kind.CLOSE, FLOW, 1, 9, 9, 3), AGENT);
    assertThat(inboxes.hearUpTo(next, 7)).isEqualTo(Heard.MISSING);
    assertThat(next.hearEnd(false)).isEqualTo(Heard.MISSING);
  }

  @Test
  void theNextConnectionsNoticesWaitUntilThisOneIsClosed() {
    Inbox old = inboxes.claim(FLOW);
    inboxes.file(notice(Kind.BYTES, FLOW, 1, 0, 5, 1), AGENT);
    inboxes.hearUpTo(old, 5);
    inboxes.file(notice(Kind.BYTES, FLOW, 2, 0, 9, 2), AGENT);
    assertThat(inboxes.hearUpTo(old, 6)).isEqualTo(Heard.MISSING);
    inboxes.close(old);
    assertThat(time(inboxes.hearUpTo(inboxes.claim(FLOW), 1), 0)).isEqualTo(2);
  }

  @Test
  void aShutdownDoesNotExplainAReset() {
    inboxes.file(notice(Kind.SHUTDOWN, FLOW, 1, 0, 0, 1), AGENT);
    Inbox inbox = inboxes.claim(FLOW);
    assertThat(inbox.hearEnd(false).isWhole()).isTrue();
    assertThat(inbox.hearEnd(true)).isEqualTo(Heard.MISSING);
  }

  @Test
  void noticesThatNobodyReadsTakeBoundedRoomWhichComesBack() {
    List<Inbox> unread = new ArrayList<>();
    for (int port = 1; port <= 8; port++) {
      unread.add(inboxes.claim(Flow.of(at(port), at(99))));
      for (int i = 0; i < 2 * Inbox.MAX_WAITING; i++) {
        inboxes.file(notice(Kind.BYTES, unread.get(port - 1).flow, 1, i, i + 1, i), AGENT);
      }
    }
    assertThat(unread.stream().mapToInt(Inbox::size).sum()).isEqualTo(Inboxes.MAX_WAITING);
    unread.forEach(inboxes::close);
    for (int port = 0; port <= Inboxes.MAX_UNCLAIMED; port++) {
      inboxes.file(notice(Kind.BYTES, Flow.of(at(port), at(98)), 1, 0, 1, 1), AGENT);
    }
    assertThat(inboxes.claim(Flow.of(at(0), at(98))).size()).isZero();
    assertThat(inboxes.claim(Flow.of(at(1), at(98))).size()).isOne();
  }

  @Test
  void aDatagramOfAnotherRunOrOfNoAgentIsNoNotice() {
    ByteBuffer datagram = ByteBuffer.allocate(100);
    notice(Kind.BYTES, FLOW, 1, 2, 3, 4).write(7, datagram);
    byte[] sound = Arrays.copyOf(datagram.array(), datagram.position());
    assertThat(Notice.read(7, ByteBuffer.wrap(sound)))
        .usingRecursiveComparison()
        .withEqualsForType(Flow::equals, Flow.class)
        .isEqualTo(notice(Kind.BYTES, FLOW, 1, 2, 3, 4));
    assertThat(Notice.read(8, ByteBuffer.wrap(sound))).isNull();
    assertThat(Notice.read(7, ByteBuffer.wrap(sound, 0, 50))).isNull();
    sound[Long.BYTES + 1] = -1;
    assertThat(Notice.read(7, ByteBuffer.wrap(sound))).isNull();
  }
}
