package io.cutwatch.server.http;

import static io.cutwatch.server.http.Routes.answer;
import static io.cutwatch.server.http.Routes.text;

import io.cutwatch.ledger.Codec;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.snapshots.Offer;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** What nodes ask each other. {@code RemotePeer} is the other end. */
public final class PeerRoutes implements Routes {
  private final Peer local;

  public PeerRoutes(Peer local) {
    this.local = local;
  }

  @Override
  public void addTo(RoutesConfig routes) {
    routes.get("/peer/health", request -> answer(request, local.health()));
    routes.get("/peer/inventory", request -> answer(request, local.inventory()));
    routes.get("/peer/index", request -> answer(request, local.index(job(request))));
    routes.get(
        "/peer/explain",
        request -> answer(request, local.explain(job(request), Routes.question(request))));
    routes.get("/peer/explain-all", this::explainAll);
    routes.get("/peer/offer", request -> answer(request, local.offer(job(request))));
    routes.get("/peer/offer-after", this::offerAfter);
    routes.get("/peer/chunk", this::chunk);
    routes.get(
        "/peer/end-lease",
        request -> local.snapshots().endLease(job(request), Routes.number(request, "lease")));
    routes.get("/peer/survey", this::survey);
    // In the ledger's form, which writes the gaps that all watches share only once.
    routes.get(
        "/peer/progress",
        request -> answer(request, Codec.encode(local.progress(text(request, "run")))));
    routes.get(
        "/peer/histories", request -> answer(request, local.histories(text(request, "run"))));
    routes.get("/peer/copies", request -> answer(request, local.copies(text(request, "run"))));
    routes.get("/peer/timings", request -> answer(request, local.timings(text(request, "run"))));
    routes.get("/peer/upkeep", request -> answer(request, local.upkeep(text(request, "run"))));
    routes.get("/peer/history", request -> Routes.answerWithHistory(request, local::read));
  }

  private void explainAll(Context request) {
    List<Long> detections =
        Stream.of(text(request, "detections").split(",", -1))
            .map(number -> Routes.parseNumber("a detection", number))
            .toList();
    if (detections.stream().anyMatch(number -> number < 1)) {
      throw new BadInputException("detections are numbered from 1");
    }
    answer(request, local.explainAll(job(request), detections));
  }

  private void chunk(Context request) throws IOException {
    byte[] chunk =
        local
            .snapshots()
            .chunk(job(request), Routes.number(request, "lease"), Routes.number(request, "offset"));
    // As a result, it would go to the socket in pieces of 8 KiB.
    AccessGuard.bodyOf(request.contentType(ContentType.OCTET_STREAM)).write(chunk);
  }

  private void offerAfter(Context request) {
    Offer offer = local.snapshots().offerAfter(job(request), Routes.number(request, "kept"));
    request.contentType(ContentType.OCTET_STREAM).result(Codec.encode(offer));
  }

  private void survey(Context request) {
    Peer.Survey survey =
        local.survey(
            job(request),
            new Peer.SurveyTerms(
                Routes.number(request, "base"),
                Routes.number(request, "last_watch"),
                Routes.number(request, "gone_after"),
                Routes.count(request, "least_forgotten", Integer.MAX_VALUE)));
    answer(request, survey == null ? new byte[0] : Codec.encode(survey));
  }

  private static Job job(Context request) {
    int shares = Routes.count(request, "shares", 1);
    return new Job(text(request, "run"), shares, Routes.count(request, "share", 0));
  }
}
