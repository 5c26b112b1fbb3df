package io.cutwatch.model;

import java.util.List;
import java.util.regex.Pattern;

/**
 * What to do about each kind of gap. Ledgers store a gap's reason only as text, so the kinds are
 * told apart by that. Advice quotes no name: many gaps share one, and its commands are safe to
 * copy.
 */
final class GapAdvice {
  private record Rule(Pattern reason, String advice) {}

  private static final String FOR_GOOD =
      " This run cannot end never-held, but its detections stand.";

  private static final List<Rule> RULES =
      List.of(
          rule(
              Gap.UNCHECKED + ".*",
              "If the heap is too small, raise CUTWATCH_NODE_HEAP or remove a watch. Otherwise the"
                  + " nodes' logs have the cause. The history is kept, and is checked again once"
                  + " that is mended and the nodes restart."),
          rule(
              Gap.OF_AN_OLD_KEY,
              "Upgrade every probe, and start a new run. Keys that are long or made of bytes are"
                  + " stored in another way since 0.4.0."
                  + FOR_GOOD),
          rule(
              Gap.OF_A_COLLISION + ".*",
              "That is rare chance, so start a new run. This one reports no match from then on, and"
                  + " one that it reported after the second process began may be false."),
          rule("run not finished", "When the application has ended, run `cutwatch finish RUN`."),
          rule(
              "roster not known",
              "Give the roster: `cutwatch finish RUN --roster A,B,...`. `--roster-seen` does too,"
                  + " unless no process appeared or a lost host may have had others."),
          rule(
              "still being checked|history not yet checked",
              "Wait for the checkers, as with `cutwatch report RUN --wait 5m`."
                  + " `cutwatch status` shows how far behind they are, and names a history that they cannot get."
                  + " A node that is down may have some of it: start that node, with an empty directory if"
                  + " its disk is lost."),
          rule(
              "host .* has not listed its histories",
              "If `cutwatch status` shows that host's shipper as failing, mend what it names. If it is"
                  + " away, start `cutwatch ship` there again, with the same spool directory. If"
                  + " that is gone for good,"
                  + " `cutwatch abandon RUN --host NAME` ends the wait, and leaves it out of"
                  + " later runs."),
          rule(
              Gap.OF_VANISHED_HISTORY,
              "Restore a node from a backup that has it. If there is none, run `cutwatch abandon RUN --history ID`."),
          rule(
              "process has not appeared",
              "Check the process's name, its CUTWATCH_RUN, and that a shipper reads its spool."
                  + " If it never ran, `cutwatch abandon RUN --process NAME` says so."),
          rule(
              "history not finished",
              "End the process or close its probe, with its host's shipper running; in a trace,"
                  + " give it an `end`. If its host is gone, run"
                  + " `cutwatch abandon RUN --history ID`."),
          rule(
              "a stamp came from a history that has not arrived|no host has listed this history"
                  + "|history went on after its host listed it",
              "Run `cutwatch ship` on that process's host, with the process's spool directory."
                  + " If the spool is gone, run `cutwatch abandon RUN --history ID`."),
          rule(
              "no process has declared the flag .*, but some history is missing",
              "The declaration may be in history that is late or lost: see the other gaps. If it is not,"
                  + " check the flag's spelling in the watch."),
          rule(
              "no process has declared the (flag|gauge) .* (with keys|without a key)|none of the keys of .* parts",
              "Give the term the kind of key that the program uses, and add the watch again."),
          rule(
              "no process has declared the flag .*",
              "Check the flag's spelling in the watch, or declare it as the process starts, with"
                  + " `probe.flag(NAME)`. For a log, check the pattern that standard error names."),
          rule(
              "no event matches the pattern that would .*",
              "Correct the pattern that standard error names. If the log rightly has no such event,"
                  + " end the pattern with `|$.`."),
          rule(
              Gap.OF_AN_UNSURE_FLAG,
              "For a log, correct the pattern that standard error names. If the log rightly has no"
                  + " such event, end the pattern with `|$.`. With Kafka, catch what your rebalance"
                  + " listener throws."),
          rule(
              Gap.OF_RIVAL_SCOPES,
              "Give each Kafka cluster, and each ZooKeeper ensemble or chroot, a flag of its own."
                  + " With Curator, `withKeyPrefix` does too."),
          rule(
              "a rule of the agent for .* has failed",
              "Correct the rule that the program's standard error names, and run it again."),
          rule(
              "the roster has no process for .*",
              "Correct the process's name in the watch, and add the watch again."),
          rule(
              "AT LEAST .* can never hold: .*",
              "Correct the count or the glob in the watch, and add the watch again."),
          rule(
              "spool space ran out",
              "Keep the host's shipper running, and raise CUTWATCH_SPOOL_LIMIT or free its disk."
                  + FOR_GOOD),
          rule(
              "a call of the probe could not be recorded",
              "Close the probe after the last change of a flag. Look also for a stack overflow, and"
                  + " for a forked child that lowered its parent's flag or had no spool."
                  + FOR_GOOD),
          rule(
              "a message left without its stamp",
              "Leave `probe.maxStampBytes()` free in the buffer." + FOR_GOOD),
          rule(
              "the log lacks events",
              "Check the whole log of every host, with a pattern that matches each event. End each whole file with a line break."
                  + " Standard error names the line."),
          rule(
              Gap.OF_AN_UNSENT_STAMP + ".*|" + Gap.OF_A_DOUBT + ".*|" + Gap.FURTHER_DOUBTS.reason(),
              "Send the message with its stamp, whole. If an adapter called `acceptLost()`, see"
                  + " \"Doubts\" on its page in docs/adapters: a gRPC stream between hosts may"
                  + " need `Envelopes.ALWAYS`. Or add `WITHIN 0ms`, to ask only about overlaps in"
                  + " real time."
                  + FOR_GOOD),
          rule(
              "(a stamp|[0-9]+ stamps) could not be read",
              "Find what cuts or alters stamps on their way to this process, or which sender"
                  + " opened its probe after the finish."
                  + FOR_GOOD),
          rule(
              Gap.OF_A_KEY + ".*",
              "Give that part of the key as decimal digits, or leave such keys out of the watch, as"
                  + " with `$x != none`, and add the watch again."),
          rule(
              "it died unseen.*",
              "Keep a shipper running beside each process, so that it sees the time of death."
                  + " It looks ten times a second, so no verdict can turn on a finer time."
                  + FOR_GOOD),
          rule(
              "a match depends on the hosts' clocks, which .*",
              "Stamp the signal that orders the two intervals, change the watch's limit by more than"
                  + " the tolerance, or start the run with a tighter one."
                  + FOR_GOOD),
          rule(
              "a match depends on the hosts' clocks during a breach.*",
              "Set the clock of the host that is named. `cutwatch status` shows each host's offset."
                  + FOR_GOOD),
          rule(
              Gap.FURTHER_CLOCKS.reason(),
              "Too many processes have such a gap to name each. Do as for those that are named."
                  + FOR_GOOD),
          rule(
              "its host restarted before .*",
              "Stop the shipper with SIGTERM, and let it finish, before its host restarts."
                  + FOR_GOOD),
          rule(
              "spools on host .* were deleted .*|its spool was deleted .*",
              "Keep the spool directory until the run has finished and its verdicts are final."
                  + FOR_GOOD),
          rule(
              "the cluster was restored after .*",
              "The backup is older than this run's history. Repeat the run." + FOR_GOOD),
          rule(
              "a process on host .* was not recorded.*",
              "Give each run a new name, or start the run before its processes." + FOR_GOOD),
          rule(
              "(host .* was )?abandoned",
              "What was abandoned stays lost: repeat the run for a full answer." + FOR_GOOD),
          rule(
              "history was trimmed before the watch was added",
              "Add watches as the run starts, or use a longer `--retain`. For a verdict on what"
                  + " is kept, add the watch with a `--since` after the end of this gap."),
          rule(
              "it took part before it had heard of trimmed history",
              "Use a longer `--retain`, or have a new process receive a stamp before it raises a"
                  + " flag."
                  + FOR_GOOD),
          rule(
              "it lived while no other process did.*",
              "Start the shipper before its host's processes, or name the host with `--hosts`."
                  + FOR_GOOD),
          rule(
              "too many separate processes share names.*",
              "Keep each process's spool directory across its restarts, or give each start a name"
                  + " of its own."),
          rule(
              Gap.OF_RIVAL_RISES,
              "Give each process a name of its own, or keep the terms without ONCE on one process."),
          rule(
              "a match was too large to store",
              "The condition did hold. To see where, watch fewer processes at once, or give them shorter names."),
          rule("[0-9]+ further gaps", "These are like the gaps that are listed. Mend those first."),
          rule(
              "some candidates could not be checked",
              "Mend the watch's other gaps: these candidates depend on what is missing there."));

  private GapAdvice() {}

  static String of(Gap gap) {
    for (Rule rule : RULES) {
      if (rule.reason().matcher(gap.reason()).matches()) {
        return rule.advice();
      }
    }
    return gap.lost()
        ? "Repeat the run for a full answer." + FOR_GOOD
        : "It may still arrive. `cutwatch status` shows what is awaited.";
  }

  private static Rule rule(String reason, String advice) {
    return new Rule(Pattern.compile(reason, Pattern.DOTALL), advice);
  }
}
