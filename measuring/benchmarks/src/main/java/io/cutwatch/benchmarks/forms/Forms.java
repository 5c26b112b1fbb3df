package io.cutwatch.benchmarks.forms;

import java.util.List;

/** The recipes and the forms of watch in the manual. */
final class Forms {
  static final List<Form> ALL =
      List.of(
          new Form(
              "leader",
              "leader@$a AND leader@$b WHILE ALIVE",
              s -> Locks.leaders(s, s.apps.size())),
          new Form(
              "split-brain",
              "leader@app-0 AND leader@app-1 AND NOT leader@app-2",
              s -> Locks.leaders(s, 3)),
          new Form("lock", "lock[$k]@$a AND lock[$k]@$b", Locks::served),
          new Form("lock-for", "lock[$k]@$a AND lock[$k]@$b FOR 1s", Locks::served),
          new Form("lock-holds", "AT LEAST 2 HOLDS lock[$k]@* WHILE ALIVE", Locks::held),
          new Form("lock-count", "AT LEAST 2 lock[$k]@app-* WHILE ALIVE", Locks::served),
          new Form("lease", "lock[$k]@$a AND lock[$k]@$b WITHIN 0ms", Locks::leased),
          new Form("gate", "lock[$k]@$a AND lock[$k]@$b AND open@gate", Locks::gated),
          new Form("ungranted", "lock[$k]@$a AND NOT granted[$k]@registry", Locks::registered),
          new Form("no-lease", "lock[$k]@$a AND NOT lease[$k]@$a > 0", Locks::timed),
          new Form("files", "write[$k]@$a AND read[$k]@$b", Locks::files),
          new Form("readers", "write[$k]@$a AND read[$k]@$b", Locks::shared),
          new Form("modes", "lock[$k,write]@$a AND lock[$k,$mode]@$b", Locks::sharedByMode),
          new Form("any-reader", "AT LEAST 1 write[$k]@* AND AT LEAST 1 read[$k]@*", Locks::shared),
          new Form("two-readers", "write[$k]@$a AND AT LEAST 2 read[$k]@*", Locks::shared),
          new Form(
              "read-holds",
              "AT LEAST 2 HOLDS read[$k]@* AND AT LEAST 1 write[$k]@*",
              Locks::shared),
          new Form(
              "deadlock",
              "holds[$x]@$a AND waits[$y]@$a AND holds[$y]@$b AND waits[$x]@$b AND $x != $y",
              s -> Locks.transactions(s, s::serverOf)),
          new Form("ring", "CYCLE waits[$from,$to]@* FOR 1s", s -> Graphs.queues(s, 1)),
          new Form(
              "ring-of-long-waits",
              "CYCLE waits[$from,$to]@* FOR 100ms",
              s -> Graphs.queues(s, 200)),
          new Form("ring-once", "CYCLE ONCE derived[$doc,$source]@app-*", Graphs::versions),
          new Form("ring-once-unordered", "CYCLE ONCE precedes[$t,$u]@*", Graphs::dependencies),
          new Form(
              "stale-write", "writing[$k,$x]@$a AND wrote[$k,$y]@$b AND $x < $y", Locks::fenced),
          new Form(
              "stale-cache", "cached[$k,$x]@$a AND stored[$k,$y]@db AND $x < $y", Locks::caches),
          new Form("semaphore", "AT LEAST 11 permit[db]@app-*", s -> Permits.pool(s, 10, true)),
          new Form("semaphores", "AT LEAST 4 permit[$k]@*", s -> Permits.poolForEachKey(s, 3)),
          new Form(
              "four-holders",
              "permit[$k]@$a AND permit[$k]@$b AND permit[$k]@$c AND permit[$k]@$d",
              s -> Permits.poolForEachKey(s, 3)),
          new Form("pool", "AT LEAST 41 permit[$k]@*", s -> Permits.pool(s, 40, false)),
          new Form("pool-holds", "AT LEAST 41 HOLDS permit[$k]@*", s -> Permits.pool(s, 40, false)),
          new Form("passed-on", "AT LEAST 21 permit[$k]@*", s -> Permits.passedOn(s, 20)),
          new Form("admitted", "AT LEAST 6 HOLDS permit[*]@app-*", s -> Permits.admissions(s, 5)),
          new Form(
              "three-down",
              "AT LEAST 3 NOT up@app-* AND testing@driver",
              s -> Permits.maintenance(s, 2)),
          new Form(
              "long-down",
              "AT LEAST 1 NOT up@app-* AND testing@driver FOR 5s",
              s -> Permits.maintenance(s, 2)),
          new Form(
              "lost-quorum",
              "AT MOST 30 up@app-* AND testing@driver",
              s -> Permits.maintenance(s, 2)),
          new Form("all-stuck", "ALL waiting@app-*", Placements::relay),
          new Form("all-waiting", "ALL waiting[$k]@app-*", Rounds::meetings),
          new Form(
              "outage",
              "ALL NOT leader@app-* AND started@app-0 FOR 5s",
              s -> Locks.leaders(s, s.apps.size())),
          new Form(
              "unowned",
              "wanted[$k]@driver AND ALL NOT owns[$k]@app-* FOR 3s",
              s -> Placements.partitions(s, false)),
          new Form(
              "unowned-anywhere",
              "wanted[$k]@$a AND ALL NOT owns[$k]@app-* FOR 3s",
              s -> Placements.partitions(s, false)),
          new Form(
              "unowned-parts",
              "wanted[$t,$n]@driver AND ALL NOT owns[$t,$n]@app-* FOR 3s",
              Placements::topics),
          new Form(
              "unowned-in-phase",
              "phase[$p]@driver AND wanted[$k]@driver AND ALL NOT owns[$k]@app-* FOR 3s",
              Placements::topics),
          new Form(
              "no-copy",
              "wanted[$k]@driver AND ALL NOT owns[$k]@app-*",
              s -> Placements.replicas(s, 1)),
          new Form(
              "one-copy",
              "wanted[$k]@$a AND AT MOST 1 owns[$k]@app-*",
              s -> Placements.replicas(s, 2)),
          new Form(
              "one-copy-for",
              "wanted[$k]@driver AND AT MOST 1 owns[$k]@app-* FOR 3s",
              s -> Placements.partitions(s, true)),
          new Form("freeze", "writing[$k]@$a AND frozen[$s]@$b", Rounds::freezes),
          new Form(
              "freeze-count",
              "AT LEAST 3 HOLDS writing[*]@* AND frozen[all]@backup",
              Rounds::freezesOfAll),
          new Form(
              "fencing",
              "accepted[$k,$x,$i]@$a AND accepted[$k,$y,$j]@$b AND $x < $y AND $i > $j",
              Facts::fencedStores),
          new Form(
              "fencing-in-one",
              "accepted[$k,$x,$i]@$a AND accepted[$k,$y,$j]@$a AND $x < $y AND $i > $j",
              Facts::fencedStores),
          new Form(
              "one-store",
              "writing[$k,$x]@store AND wrote[$k,$y]@store AND $x < $y",
              Facts::oneStore),
          new Form("paid-twice", "TWICE settled[$p]@app-*", Facts::payments),
          new Form(
              "diverged", "committed[$i,$x]@$a AND committed[$i,$y]@$b AND $x != $y", Facts::log),
          new Form(
              "overwritten",
              "committed[$i,$x]@$a AND committed[$i,$y]@$a AND $x != $y",
              Facts::log),
          new Form(
              "two-votes", "voted[$v,$t,$x]@$a AND voted[$v,$t,$y]@$b AND $x != $y", Facts::votes),
          new Form(
              "two-votes-at-once",
              "voted[$x]@$p AND voted[$y]@$p AND $x != $y",
              Facts::changedVotes),
          new Form("atomic", "committed[$t]@$a AND aborted[$t]@$b", Facts::commits),
          new Form("quorum", "committed[$t]@$a AND AT MOST 1 prepared[$t]@app-*", Facts::commits),
          new Form("unprepared", "committed[$t]@$a AND ALL NOT prepared[$t]@app-*", Facts::commits),
          new Form("unpaid", "shipping[$o]@$a AND NOT ONCE paid[$o]@billing", Jobs::orders),
          new Form(
              "stuck",
              "ONCE started[$j]@$a AND NOT ONCE finished[$j]@$a FOR 5m",
              s -> Jobs.jobs(s, false)),
          new Form(
              "stuck-anywhere",
              "ONCE started[$j]@$a AND ALL NOT ONCE finished[$j]@app-* FOR 5m",
              s -> Jobs.jobs(s, true)),
          new Form(
              "stale-read",
              "serving[$k,$x]@$a AND ONCE acked[$k,$y]@$b AND $x < $y WITHIN 0ms",
              Jobs::reads),
          new Form(
              "once-voted",
              "ONCE voted[$t,$x]@$p AND ONCE voted[$t,$y]@$p AND $x != $y",
              Jobs::ballots),
          new Form(
              "once-diverged",
              "ONCE committed[$i,$x]@$a AND ONCE committed[$i,$y]@$b AND $x != $y",
              Facts::log),
          new Form(
              "once-fencing",
              "ONCE accepted[$k,$x,$i]@$a AND ONCE accepted[$k,$y,$j]@$b AND $x < $y AND $i > $j",
              Facts::fencedStores),
          new Form(
              "once-one-store",
              "writing[$k,$x]@store AND ONCE writing[$k,$y]@store AND $x < $y",
              Facts::oneStore),
          new Form(
              "once-quorum",
              "committed[$t]@$a AND AT MOST 1 ONCE prepared[$t]@app-*",
              Facts::commits),
          new Form(
              "once-group",
              "shipping[$o]@$a AND ONCE (paid[$o]@billing AND refunded[$o]@billing)",
              Jobs::orders),
          new Form("backed-up", "ALL depth@app-* > 100 FOR 10s", Meters::queues),
          new Form("some-backed-up", "AT LEAST 10 depth@app-* > 100 FOR 10s", Meters::queues),
          new Form("over-quota", "used[$t]@$p > quota[$t]@$p", Meters::quotas),
          new Form("too-soon", "safepoint@collector > checkpoint[$f]@$c", Meters::checkpoints),
          new Form("unstored", "committed[$k]@$a > stored[$k]@$b", Meters::shards),
          new Form("version-skew", "version[$t]@$a > version[$t]@$b + 1", Rounds::schemaChanges),
          new Form(
              "two-epochs", "epoch@$a != epoch@$b AND serving@$a AND serving@$b", Rounds::epochs),
          new Form(
              "same-term",
              "term[$k]@$a = term[$k]@$b AND leader[$k]@$a AND leader[$k]@$b",
              s -> Rounds.elections(s, 5)));

  private Forms() {}
}
