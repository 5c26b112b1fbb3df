# The shippers' DaemonSet made three wrong assumptions

Found by the tester of outside assumptions, a model, which only read them. No Kubernetes has run the fixes.

| what goes wrong | cause | fix |
| --- | --- | --- |
| A tainted machine has no shipper. | The pod had no tolerations. | It tolerates every taint. |
| Verdicts wait for a machine that was drained and deleted. | A drain leaves a DaemonSet's pods running. | The label `cutwatch-retired` stops the shipper, which retires. |
| On a new machine, an early pod's `Probe.open` throws. | The kubelet makes the spool's directory for root. | The manual gives the application's pods the shipper's init container. |

**Cost.** A further step before a machine is deleted. An autoscaler does not take it.

**Tests.** `DeployIT` still runs the pod's command. Nothing tests the scheduling.
