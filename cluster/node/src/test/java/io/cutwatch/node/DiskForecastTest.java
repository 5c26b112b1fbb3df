package io.cutwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DiskForecastTest {
  private final DiskForecast forecast = new DiskForecast();
  private long freeBytes = 1_000_000;
  private int seconds;

  @Test
  void itFollowsThePresentRateAndForgetsEarlierOnes() {
    fill(10, 100);
    assertThat(forecast.secondsUntilFull()).isNull();

    fill(590, 100);
    assertThat(forecast.secondsUntilFull()).isBetween(9_390L, 9_410L);

    fill(400, 1_000);
    assertThat(forecast.secondsUntilFull()).isBetween(535L, 545L);

    fill(400, 0);
    assertThat(forecast.secondsUntilFull()).isNull();
  }

  private void fill(int duration, int bytesPerSecond) {
    for (int i = 0; i < duration; i++) {
      freeBytes -= bytesPerSecond;
      forecast.freeIs(freeBytes, TimeUnit.SECONDS.toNanos(++seconds));
    }
  }
}
