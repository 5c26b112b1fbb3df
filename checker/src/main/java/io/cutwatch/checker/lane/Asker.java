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

/** Asks each question of a node that holds its history, all at once, and waits for every answer. */
final class Asker {
  /** Makes a watch yield to the others after a few round trips. */
  private static final int ROUND_EFFORT = 20_000;

  private static final int QUESTION_EFFORT = 20;
  private static final long WAIT_NANOS = 5_000_000;

  /** Takes the {@link Heard} words that come with a batch's answers. */
  interface Hearer {
    /** {@code direct}: the sender's own past is in the cone too, and has yet to be followed. */
    void heard(long word, boolean direct);
  }

  private record Batch(Line line, int lapses, List<Question> questions) {}

  private final Switchboard switchboard;
  private final Effort effort;
  private final Map<Long, Batch> unanswered = new HashMap<>();
  private final List<Question> again = new ArrayList<>();
  private long nextTicket;

  Asker(Switchboard switchboard, Effort effort) {
    this.switchboard = switchboard;
    this.effort = effort;
  }

  void ask(Topic topic, long base, List<Question> questions) {
    ask(topic, base, questions, (word, direct) -> {});
  }

  /** It waits for as long as no holder can answer: a lane may be delayed, but never guesses. */
  void ask(Topic topic, long base, List<Question> questions, Hearer hearer) {
    effort.spend(ROUND_EFFORT + (long) QUESTION_EFFORT * questions.size());
    send(topic, base, questions);
    while (!unanswered.isEmpty() || !again.isEmpty()) {
      Switchboard.Mail mail = switchboard.awaitAnswers(WAIT_NANOS);
      if (mail == null) {
        unanswered.values().removeIf(this::takeBackIfLapsed);
      } else {
        read(mail, base, hearer);
      }
      // Once all holders have said no, asking again at once would only get the same.
      if (mail == null
          || again.stream()
              .noneMatch(each -> switchboard.hasTriedAll(each.timeline, each.attempt))) {
        send(topic, base, again);
        again.clear();
      }
    }
  }

  private boolean takeBackIfLapsed(Batch batch) {
    return batch.line.lapses() != batch.lapses && again.addAll(batch.questions);
  }

  private void send(Topic topic, long base, List<Question> questions) {
    Map<Line, List<Question>> byLine = new LinkedHashMap<>();
    for (Question question : questions) {
      Line line = switchboard.holder(question.timeline, question.attempt);
      byLine.computeIfAbsent(line, any -> new ArrayList<>()).add(question);
    }
    byLine.forEach(
        (line, batch) -> {
          unanswered.put(nextTicket, new Batch(line, line.lapses(), batch));
          Saver out = line.begin(Item.QUESTIONS).put(nextTicket++);
          topic.write(out).put(base).put(batch.size());
          batch.forEach(question -> question.write(out, base));
          line.flush();
        });
  }

  private void read(Switchboard.Mail mail, long base, Hearer hearer) {
    Loader in = mail.rest();
    Translation translation = mail.line().translation;
    Batch batch = unanswered.remove(in.nextLong());
    if (batch == null) {
      return;
    }
    for (Question question : batch.questions) {
      if (in.nextBoolean()) {
        question.reader.read(in, translation);
      } else {
        question.attempt++;
        again.add(question);
      }
    }
    for (boolean direct : new boolean[] {true, false}) {
      for (int left = in.nextInt(); left > 0; left--) {
        hearer.heard(translation.readHeard(in, base), direct);
      }
    }
  }
}
