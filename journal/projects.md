# Projects

## The problem

`never-held` needs every host's list of histories, and every registered shipper was a host of every run. One team's killed shipper therefore left all teams `incomplete`.
So did a misspelt run name, which keeps a shipper from retiring, and which nothing showed until the shipper was stopped.

## Options

| option | why not |
| --- | --- |
| Let `--hosts` mean only those hosts | It changes what scripts do today, towards a false `never-held`. It is there as `--only-these-hosts` |
| Wait only for hosts that have shipped something for the run | A host whose shipper was dead all along is the very case that the wait is for |
| Let any shipper ship any run, but wait only for the project's | A wrong name then adds processes to another team's run |
| A namespace of runs for each project | The name is in spools, stores and every route. A clash is refused at the start, and costs little |

A shipper is shown only its project's runs. Another team's run is then like one that nobody started, which shippers already handled.

A host's name gets its project as a prefix, so all that goes by names, such as `forget` and the clocks' reports, keeps teams apart unchanged.
The project is still stored beside it: an older host with a slash in its name must not drop out of the runs that have no project.

## Stray spools

They are noted apart from spools that are held back. An error in reading one must not make the shipper unsure of its other runs, which would stop its answers to roll calls.
The first look waits 2 s, since a process may open its probe before its shipper has heard of the run.
