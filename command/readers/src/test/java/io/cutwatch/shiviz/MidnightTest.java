package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times of day give the same answer at any hour. */
class MidnightTest {
  private static final String REGEX = "(?<time>\\S+) (?<host>\\S+) (?<clock>{.*}) (?<event>.*)";
  private static final String TIME_OF_DAY = "HH:mm:ss";

  @ParameterizedTest
  @ValueSource(strings = {"12:00:00", "23:59:50", "23:59:54", "23:59:56", "23:59:58", "00:00:00"})
  void anOverlapAndADistanceAreTheSameAcrossMidnight(LocalTime start) {
    String overlap = "%s a {'a':1} up|%s b {'b':1} up|%s b {'b':2} down|%s a {'a':2} down|";
    assertThat(verdict(at(start, overlap, 0, 3, 5, 7), "WITHIN 0s")).isEqualTo("detected");

    String apart = at(start, "%s a {'a':1} up|%s a {'a':2} down|%s b {'b':1} up|", 0, 1, 5);
    assertThat(verdict(apart, "WITHIN 4s")).isEqualTo("detected");
    assertThat(verdict(apart, "WITHIN 3s")).isEqualTo("never-held");
  }

  @Test
  void aLongQuietStretchOfOneHostIsNotTheNight() {
    String log =
        "01:00:00 a {'a':1} up|21:00:00 b {'b':1} up|21:00:09 b {'b':2} down|21:30:00 a {'a':2} down|";
    assertThat(verdict(log, "FOR 9s")).isEqualTo("detected");
  }

  @Test
  void anIntervalMayLastNearlyAllDay() {
    String log =
        "00:30:00 a {'a':1} up|01:00:00 b {'b':1} up|22:00:00 b {'b':2} down|23:00:00 a {'a':2} down|";
    assertThat(verdict(log, "FOR 1h")).isEqualTo("detected");
  }

  @Test
  void hostsThatNeverTalkAndAreFarFromMidnightAreOfOneDay() {
    String log =
        "06:00:00 a {'a':1} up|07:00:00 a {'a':2} down|22:00:00 b {'b':1} up|22:30:00 b {'b':2} down|";
    assertThat(verdict(log, "WITHIN 8h")).isEqualTo("never-held");
  }

  @Test
  void aReplyFromAnotherTimeZoneHasNotWaitedADay() {
    String log = "10:00:00 a {'a':1} up|13:00:01 b {'a':1,'b':1} up|10:00:02 a {'a':2,'b':1} down|";
    assertThat(verdict(log, "")).isEqualTo("detected");
  }

  @Test
  void aMessageMayWaitOvernight() {
    String log =
        "17:00:00 a {'a':1} up|18:00:00 a {'a':2} x|18:00:05 a {'a':3} down|08:00:00 b {'a':2,'b':1} up|08:00:09 b {'a':2,'b':2} down|";
    assertThat(verdict(log, "WITHIN 10h")).isEqualTo("never-held");
    assertThat(verdict(log, "WITHIN 14h")).isEqualTo("detected");
  }

  @Test
  void timesOfTwoZonesAreRefusedOnlyWhereAWatchComparesThem() {
    String log = "10:00:00 a {'a':1} up|13:00:01 b {'a':1,'b':1} up|10:00:02 a {'a':2,'b':1} down|";
    assertThatThrownBy(() -> verdict(log, "WITHIN 1s")).hasMessageContaining("time zones");
  }

  @Test
  void aClockThatStepsBackHasNotWaitedADay() {
    String log = "00:00:01 a {'a':1} up|23:59:59 a {'a':2} down|00:00:04 b {'b':1} up|";
    assertThat(verdict(log, "WITHIN 3s")).isEqualTo("detected");
    assertThat(verdict(log, "WITHIN 2s")).isEqualTo("never-held");
  }

  @Test
  void aLogOfMoreThanADayNeedsDates() {
    String log =
        "08:00:00 b {'b':1} up|08:00:00 a {'a':1} up|20:00:00 a {'a':2} x|09:00:00 a {'a':3} down|";
    assertThatThrownBy(() -> verdict(log, "WITHIN 1s")).hasMessageContaining("round the whole day");
  }

  @Test
  void aDateThatWouldBeThrownAwayIsRefused() {
    String log = "2026-01-05T23:59:58 a {'a':1} up|";
    assertThatThrownBy(() -> verdict(log, "WITHIN 1s", "YYYY-MM-DD'T'HH:mm:ss"))
        .hasMessageContainingAll("log:1:", "only a part of a date");
    assertThatThrownBy(() -> verdict("Mon-23:59:58 a {'a':1} up|", "WITHIN 1s", "EEE-HH:mm:ss"))
        .hasMessageContaining("only a part of a date");
  }

  private static String at(LocalTime start, String lines, int... seconds) {
    Object[] times = new Object[seconds.length];
    for (int i = 0; i < times.length; i++) {
      times[i] = start.plusSeconds(seconds[i]).format(DateTimeFormatter.ofPattern(TIME_OF_DAY));
    }
    return lines.formatted(times);
  }

  private static String verdict(String lines, String limit) {
    return verdict(lines, limit, TIME_OF_DAY);
  }

  private static String verdict(String lines, String limit, String times) {
    String log = lines.replace('|', '\n').replace('\'', '"');
    var format = Checked.format(REGEX, null, null, times);
    return Checked.of(log, format, "f: {raise: up, lower: down}", "f@a AND f@b " + limit).verdict();
  }
}
