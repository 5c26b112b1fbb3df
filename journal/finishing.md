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

## Forgetting a host

A killed shipper stayed on the list, and the only way off was `abandon`, which costs a run its `never-held`.

| option | why not |
| --- | --- |
| Leave out the hosts that are away when a run starts | A timeout would decide an answer: a paused shipper's host may take part |
| Excuse a host from a started run if it shipped nothing to it | That is just how a host looks whose processes ran while its shipper was dead. A second history under a name of the roster, whose stamps nobody received, leaves no other trace. `OperationsIT` plays that case |
| **`forget` takes the host off the list for later runs only** | Chosen. The host is then like one that never had a shipper |

A shipper registers again whenever it finds its host off the list, so a host that was only cut off does not stay forgotten.

## What went wrong

- A header that said "ended and released" could outlive a later restart in a power loss, and pass for a whole history.
  [A restart now syncs it](spool.md#the-clock-must-survive-too).
- A checker could hear of a loss before its node had all the stored bytes of that history, and then skip a match in them.
  It now first asks the stores how much there is.
- With a thousand hosts, each list made every watch conclude again, and [the verdicts took 7 s to over a minute](many-hosts.md).
