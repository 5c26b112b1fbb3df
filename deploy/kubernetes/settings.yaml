apiVersion: v1
kind: ConfigMap
metadata:
  name: cutwatch
data:
  CUTWATCH_CLUSTER: cutwatch-0.cutwatch.cutwatch.svc:7400,cutwatch-1.cutwatch.cutwatch.svc:7400,cutwatch-2.cutwatch.cutwatch.svc:7400
  CUTWATCH_CREDENTIAL: /etc/cutwatch/credential.p12
  # Change it to --join once the cluster has formed. Nodes that lost their disks would found another.
  CUTWATCH_START: --init
