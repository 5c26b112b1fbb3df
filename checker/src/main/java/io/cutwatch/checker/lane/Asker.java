package io.cutwatch.checker.lane;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.Translation;
import io.cutwatch.checker.letters.Item;
import io.cutwatch.checker.letters.Topic;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Asks each question of a node that holds its history, and waits until all are answered. */
final class Asker {
  /** Makes a watch yield to the others after a few round trips. */
  private static final int ROUND_EFFORT = 8_000;

  private static final int QUESTION_EFFORT = 10;
  private static final long WAIT_NANOS = 5_000_000;

  /** Takes the {@link Heard} words that come with answers. */
  interface Hearer {
    /** {@code direct}: the sender's own past is in the cone too, and has yet to be followed. */
    void heard(long word, boolean direct);
  }

  private record Errand(Topic topic, long base, List<Question> questions, Hearer hearer) {
    Errand with(List<Question> others) {
      return new Errand(topic, base, others, hearer);
    }
  }

  private record Sent(Errand errand, Line line, int lapses) {}

  private final Switchboard switchboard;
  private final Effort effort;
  private final Map<Long, Sent> unanswered = new HashMap<>();

  /** Every holder has said no to these, so asking again at once would only get the same. */
  private final List<Errand> refused = new ArrayList<>();

  private long nextTicket;

  Asker(Switchboard switchboard, Effort effort) {
    this.switchboard = switchboard;
    this.effort = effort;
  }

  void send(Topic topic, long base, List<Question> questions) {
    send(topic, base, questions, (word, direct) -> {});
  }

  /** Call {@link #await} next, perhaps after sending more. */
  void send(Topic topic, long base, List<Question> questions, Hearer hearer) {
    effort.spend(
        (unanswered.isEmpty() ? ROUND_EFFORT : 0) + (long) QUESTION_EFFORT * questions.size());
    send(new Errand(topic, base, questions, hearer));
  }

  private void send(Errand errand) {
    Map<Line, List<Question>> byLine = new LinkedHashMap<>();
    for (Question question : errand.questions) {
      Line line = switchboard.nearestHolder(question.timeline, question.attempt);
      byLine.computeIfAbsent(line, any -> new ArrayList<>()).add(question);
    }
    byLine.forEach(
        (line, questions) -> {
          unanswered.put(nextTicket, new Sent(errand.with(questions), line, line.lapses()));
          Saver out = line.begin(Item.QUESTIONS).put(nextTicket++);
          errand.topic.write(out).put(errand.base).put(questions.size());
          questions.forEach(question -> question.write(out, errand.base));
        });
  }

  /** It waits for as long as no holder can answer: a lane may be delayed, but never guesses. */
  void await() {
    while (!unanswered.isEmpty() || !refused.isEmpty()) {
      switchboard.flush();
      Switchboard.Mail mail = switchboard.awaitAnswers(WAIT_NANOS);
      if (mail != null) {
        read(mail.rest(), mail.line().translation);
      } else {
        unanswered.values().removeIf(this::takeBackIfLapsed);
        refused.forEach(this::send);
        refused.clear();
      }
    }
  }

  private boolean takeBackIfLapsed(Sent sent) {
    return sent.line.lapses() != sent.lapses && refused.add(sent.errand);
  }

  private void read(Loader in, Translation translation) {
    Sent sent = unanswered.remove(in.nextLong());
    if (sent == null) {
      return;
    }
    Errand errand = sent.errand;
    List<Question> again = new ArrayList<>();
    for (Question question : errand.questions) {
      if (in.nextBoolean()) {
        question.reader.read(in, translation);
      } else {
        question.attempt++;
        again.add(question);
      }
    }
    for (boolean direct : new boolean[] {true, false}) {
      for (int left = in.nextInt(); left > 0; left--) {
        errand.hearer.heard(translation.readHeard(in, errand.base), direct);
      }
    }
    if (again.stream().anyMatch(each -> switchboard.hasTriedAll(each.timeline, each.attempt))) {
      refused.add(errand.with(again));
    } else {
      send(errand.with(again));
    }
  }
}
