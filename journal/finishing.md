# Knowing that nothing is missing

**Problem.** `never-held` needs every history of the run. But a probe picks its history's id without asking anyone,
so the cluster cannot count them. A history whose host has shipped nothing leaves no trace, unless its process sent a stamp.

**Options**, argued and not measured. Only the last was built.

| option | why not |
| --- | --- |
| A probe registers with the cluster as it opens | The application would wait for the debugger, and could not start while it is down |
| Conclude some time after the finish | A timeout would decide an answer. A paused host would give a false `never-held` |
| One whole history for each name on the roster | A process that restarts elsewhere has a second history under the same name |
| **The roster, and a list from every host after the finish** | Chosen |

A shipper marks the run's directory as finished, and only then lists it. A probe creates its files, and only then looks
for that mark. So either the list has the probe, or the probe sees the mark and sends stamps that become gaps. The ledger
refuses a conclusion without gaps while the roster or any host's list is missing, so that answer does not rest on a checker alone.

The price is that one dead shipper holds up the verdicts of every run, until it returns or a user abandons it.

## What went wrong

- A header that said "ended and released" could outlive a later restart in a power loss, and pass for a whole history.
  [A restart now syncs it](spool.md#the-clock-must-survive-too).
- A checker could hear of a loss before its node had all the stored bytes of that history, and then skip a match in them.
  It now first asks the stores how much there is.
- With a thousand hosts, each list made every watch conclude again, and [the verdicts took 7 s to over a minute](many-hosts.md).
