package io.cutwatch.http;

import org.junit.jupiter.api.Test;

class JettyTest extends ServletVerdicts {
  JettyTest() {
    super(Container.JETTY);
  }

  /** Tomcat closes the connection instead. */
  @Test
  void anExceptionAfterStartAsyncIsStamped() throws Exception {
    assertOrdered(
        500,
        (request, response, release) -> {
          request.startAsync();
          release.run();
          throw new IllegalStateException("a failure that the test planted");
        });
  }

  @Test
  void anErrorThatIsNeverCompletedIsStamped() throws Exception {
    assertOrdered(
        409,
        (request, response, release) -> {
          request.startAsync().setTimeout(1000);
          response.sendError(409);
          release.run();
        });
  }

  @Test
  void aRedirectLeavesAtOnce() throws Exception {
    assertLeavesAtOnce((request, response) -> response.sendRedirect("/elsewhere"));
  }
}
