package io.cutwatch.http;

import static io.cutwatch.harness.Handover.assertOrderedByStamps;
import static org.assertj.core.api.Assertions.assertThat;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServletTest {
  @Test
  void aRequestIsAcceptedBeforeTheServletRuns() throws Exception {
    assertOrderedByStamps(
        handover -> {
          try (Site site = Site.jetty(handover.taker(), (request, response) -> handover.take())) {
            handover.release();
            site.get(Site.client(handover.giver()));
          }
        });
  }

  @ParameterizedTest
  @CsvSource({
    "return, 200, 5",
    "flush, 200, 5",
    "fill the buffer, 200, 100000",
    "reach the length, 200, 5",
    "close the writer, 200, 5",
    "reset, 200, 0",
    "redirect, 302, 0",
    "redirect for good, 308, 0",
    "send an error, 409,",
    "throw, 500,",
    "complete later, 200, 0",
    "dispatch later, 200, 0"
  })
  void aResponseIsStampedHoweverItIsCommitted(String how, int status, Integer length)
      throws Exception {
    assertOrderedByStamps(
        handover -> {
          Site.Servlet servlet =
              (request, response) -> answer(how, request, response, handover::release);
          try (Site site = Site.jetty(handover.giver(), servlet)) {
            HttpResponse<String> response = site.get(Site.client(handover.taker()));
            handover.take();
            assertThat(response.statusCode()).isEqualTo(status);
            if (length != null) {
              assertThat(response.body()).hasSize(length);
            }
          }
        });
  }

  /** Releases the token at the last moment before the commit. */
  private static void answer(
      String how, HttpServletRequest request, HttpServletResponse response, Runnable release)
      throws IOException {
    switch (how) {
      case "return", "flush", "close the writer", "reset" -> {
        PrintWriter writer = response.getWriter();
        writer.print("hello");
        release.run();
        switch (how) {
          case "flush" -> response.flushBuffer();
          case "close the writer" -> writer.close();
          case "reset" -> response.reset();
          default -> {}
        }
      }
      case "fill the buffer", "reach the length" -> {
        int length = how.equals("fill the buffer") ? 100_000 : 5;
        response.setContentLength(length);
        response.getOutputStream().write('x');
        release.run();
        response.getOutputStream().write(new byte[length - 1]);
      }
      case "complete later" -> {
        AsyncContext later = request.startAsync();
        later.start(
            () -> {
              release.run();
              later.complete();
            });
      }
      case "dispatch later" -> {
        if (request.getDispatcherType() == DispatcherType.ASYNC) {
          release.run();
        } else {
          request.startAsync().dispatch();
        }
      }
      default -> {
        release.run();
        switch (how) {
          case "redirect" -> response.sendRedirect("/elsewhere");
          case "redirect for good" -> response.sendRedirect("/elsewhere", 308);
          case "send an error" -> response.sendError(409);
          default -> throw new IllegalStateException("a failure that the test planted");
        }
      }
    }
  }
}
