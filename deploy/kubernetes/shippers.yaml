apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: cutwatch-shipper
spec:
  selector:
    matchLabels: {app: cutwatch-shipper}
  template:
    metadata:
      labels: {app: cutwatch-shipper}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 40 # A shipper drains for up to 25 s.
      securityContext: {runAsUser: 1000, runAsGroup: 1000} # The user of the application.
      tolerations: [{operator: Exists}] # The application may run on any machine.
      # A drain leaves this pod running. This label stops it, and starts that of retire.yaml.
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - {key: cutwatch-retired, operator: DoesNotExist}
      initContainers:
        # The kubelet makes the directory for root.
        - name: own-the-spool
          image: cutwatch
          command: [chown, "1000:1000", /var/spool/cutwatch]
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: spool, mountPath: /var/spool/cutwatch}
      containers:
        - name: shipper
          image: cutwatch
          args:
            - ship
            - --host=$(MACHINE)
            - --spool=/var/spool/cutwatch
          envFrom:
            - configMapRef: {name: cutwatch}
          env:
            - name: MACHINE
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
          resources:
            requests: {cpu: 200m, memory: 192Mi}
            limits: {memory: 512Mi}
          securityContext: {allowPrivilegeEscalation: false}
          volumeMounts:
            - {name: spool, mountPath: /var/spool/cutwatch}
            - {name: credential, mountPath: /etc/cutwatch, readOnly: true}
      volumes:
        - name: spool
          hostPath: {path: /var/spool/cutwatch, type: DirectoryOrCreate}
        - name: credential
          secret: {secretName: cutwatch-shipper}
