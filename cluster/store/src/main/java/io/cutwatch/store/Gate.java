package io.cutwatch.store;

import static java.util.Objects.requireNonNull;

import io.cutwatch.model.Projects;
import io.cutwatch.wire.Bearer;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Role;
import io.cutwatch.wire.Stretch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the links of issued credentials to shipping their own project's runs, for as long as they
 * are valid. All calls come from the store's thread.
 */
final class Gate {
  static final int REVIEW_MILLIS = 250;

  /** Longer than an election, so that a change of leader does not pause shipping. */
  private static final int REVIEWS_OUT_OF_TOUCH = 6;

  private final List<Guarded> issued = new ArrayList<>();
  private final Map<String, ClusterView.Run> runs = new HashMap<>();
  private Set<String> revoked = Set.of();
  private BooleanSupplier hearsOfRevocations = () -> true;
  private int deafReviews;

  void viewChanged(ClusterView view) {
    runs.clear();
    view.runs().forEach(run -> runs.put(run.name(), run));
    for (Guarded each : issued) {
      if (each.unheardOf.stream().anyMatch(runs::containsKey)) {
        each.link.close(); // The shipper then dials again, and repeats the pages.
      }
    }
  }

  void revokedAre(Set<String> ids) {
    revoked = ids;
  }

  void trustRevokedWhile(BooleanSupplier inTouch) {
    hearsOfRevocations = inTouch;
  }

  /** Closes the links whose credentials have lapsed, or may have. */
  void review() {
    deafReviews = hearsOfRevocations.getAsBoolean() ? 0 : deafReviews + 1;
    issued.removeIf(link -> !link.isValid());
  }

  Link.Handler guard(Link link, Link.Handler inner) {
    return new Guarded(link, inner);
  }

  private final class Guarded implements Link.Handler {
    private final Link link;
    private final Link.Handler inner;

    /**
     * Runs whose pages were dropped. The shipper may have heard of them first, or before a restore.
     */
    private final Set<String> unheardOf = new HashSet<>();

    private @Nullable Bearer bearer;

    Guarded(Link link, Link.Handler inner) {
      this.link = link;
      this.inner = inner;
    }

    @Override
    public void received(Message message) {
      if (bearer == null) {
        bearer = link.bearer();
        if (bearer.isIssued()) {
          issued.add(this);
        }
      }
      if (!bearer.isIssued()) {
        inner.received(message);
      } else if (isValid()) {
        Message known = message instanceof Message.Pages pages ? ofKnownRuns(pages) : message;
        if (admits(bearer, known)) {
          inner.received(known);
        }
      }
    }

    private Message ofKnownRuns(Message.Pages pages) {
      List<Stretch> known = new ArrayList<>(pages.stretches().size());
      for (Stretch each : pages.stretches()) {
        if (runs.containsKey(each.stream().run())) {
          known.add(each);
        } else if (unheardOf.add(each.stream().run()) && unheardOf.size() > Message.MAX_RUNS) {
          throw new MalformedException("pages of over " + Message.MAX_RUNS + " unknown runs");
        }
      }
      return new Message.Pages(known, pages.sentMicros(), pages.epoch(), pages.handling());
    }

    boolean isValid() {
      if (!unless(requireNonNull(bearer).lapse(revoked::contains))) {
        return false;
      } else if (deafReviews >= REVIEWS_OUT_OF_TOUCH) {
        link.close(); // With no refusal, so the shipper turns to other stores and dials again.
        return false;
      }
      return true;
    }

    private boolean admits(Bearer who, Message message) {
      if (!unless(who.objection(Role.SHIP, who.project()))) {
        return false;
      } else if (message instanceof Message.Pages pages) {
        return pages.stretches().stream().allMatch(each -> hasRun(who, each.stream().run()));
      } else if (message instanceof Message.Ship ship) {
        return unless(who.objection(Role.SHIP, ship.project())) && hasHost(who, ship.host());
      } else if (message instanceof Message.ClockQuestion question) {
        return hasHost(who, question.host())
            && question.runs().stream().allMatch(run -> hasRun(who, run));
      } else if (message instanceof Message.Request request) {
        return admits(who, request.request());
      }
      return message instanceof Message.SpoolUse || unless(who + " is not that of a node");
    }

    private boolean admits(Bearer who, HostRequest request) {
      if (request instanceof HostRequest.OfRun change) {
        return hasRun(who, change.run());
      } else if (request instanceof HostRequest.Register register) {
        return unless(who.objection(Role.SHIP, register.project()))
            && hasHost(who, register.host().name());
      } else if (request instanceof HostRequest.Retire retire) {
        return hasHost(who, retire.host().name());
      } else if (request instanceof HostRequest.DoubtList doubt) {
        return hasHost(who, doubt.host().name());
      }
      return request instanceof HostRequest.ConfirmView
          || unless(who + " may not ask for " + request.getClass().getSimpleName());
    }

    private boolean hasHost(Bearer who, String host) {
      return Projects.hostName(who.project(), host).equals(host)
          || unless(who + " is not for the hosts of another project");
    }

    private boolean hasRun(Bearer who, String name) {
      ClusterView.Run run = runs.get(name);
      if (who.project().isEmpty()) {
        return true;
      } else if (run == null) {
        link.close(); // The shipper may have heard of the run first. It will dial again.
        return false;
      }
      return run.state() == ClusterView.RunState.DELETED
          || unless(who.objection(Role.SHIP, run.project()));
    }

    /** Returns true if there is no objection, and otherwise refuses the link with it. */
    private boolean unless(@Nullable String objection) {
      if (objection != null) {
        link.send(new Message.Refusal(objection));
        link.close();
      }
      return objection == null;
    }

    @Override
    public void closed() {
      issued.remove(this);
      inner.closed();
    }
  }
}
