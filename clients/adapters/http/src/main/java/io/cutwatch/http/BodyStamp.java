package io.cutwatch.http;

import io.cutwatch.probe.Probe;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A second header of a response, with the stamp of the moment when its body began to leave. The
 * client accepts it with the body's first bytes.
 */
final class BodyStamp {
  static final String HEADER = "cutwatch-body-stamp";

  /** Follows the stamp if the body went on after it. */
  private static final String UNFINISHED = ";unfinished";

  private BodyStamp() {}

  static String now(Probe probe, boolean coversWholeBody) {
    return probe.stampText() + (coversWholeBody ? "" : UNFINISHED);
  }

  /** The JDK fetches ahead for a stream, so there the arrival of bytes is no news yet. */
  static <T> BodySubscriber<T> acceptingBefore(BodySubscriber<T> body, Probe probe, String header) {
    var accepted = new AtomicBoolean();
    Runnable accept =
        () -> {
          if (!accepted.getAndSet(true)) {
            probe.acceptText(header.replace(UNFINISHED, ""));
            if (header.endsWith(UNFINISHED)) {
              probe.acceptText(null);
            }
          }
        };
    boolean isOfJdk = body.getClass().getModule().equals(BodySubscriber.class.getModule());
    if (isOfJdk && body instanceof InputStream) {
      @SuppressWarnings("unchecked") // It is that of ofInputStream().
      BodySubscriber<T> stream =
          (BodySubscriber<T>)
              BodySubscribers.mapping(body, in -> reading((InputStream) in, accept));
      return stream;
    }
    if (isOfJdk && body.getClass().getSimpleName().equals("MappingSubscriber")) {
      probe.acceptText(null); // It may hide such a stream, as ofLines() does.
      return body;
    }
    return arriving(body, accept);
  }

  private static InputStream reading(InputStream body, Runnable accept) {
    return new FilterInputStream(body) {
      @Override
      public int read() throws IOException {
        int value = super.read();
        accept.run();
        return value;
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count = super.read(into, offset, length);
        accept.run();
        return count;
      }
    };
  }

  private static <T> BodySubscriber<T> arriving(BodySubscriber<T> body, Runnable accept) {
    return new BodySubscriber<>() {
      @Override
      public void onNext(List<ByteBuffer> bytes) {
        accept.run();
        body.onNext(bytes);
      }

      @Override
      public void onComplete() {
        accept.run();
        body.onComplete();
      }

      @Override
      public void onError(Throwable failure) {
        accept.run();
        body.onError(failure);
      }

      @Override
      public void onSubscribe(Flow.Subscription subscription) {
        body.onSubscribe(subscription);
      }

      @Override
      public CompletionStage<T> getBody() {
        return body.getBody();
      }
    };
  }
}
