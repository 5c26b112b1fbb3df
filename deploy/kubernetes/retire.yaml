# Retires each machine that has the label cutwatch-retired=true. Its pod is ready once that is done.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: cutwatch-retire
spec:
  selector:
    matchLabels: {app: cutwatch-retire}
  template:
    metadata:
      labels: {app: cutwatch-retire}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 1
      securityContext: {runAsUser: 1000, runAsGroup: 1000} # The user of the application.
      tolerations: [{operator: Exists}]
      nodeSelector: {cutwatch-retired: "true"}
      initContainers:
        # It fails, and is tried again, until the shipper and the application have stopped.
        - name: retire
          image: cutwatch
          args:
            - retire
            - --host=$(MACHINE)
            - --spool=/var/spool/cutwatch
          envFrom:
            - configMapRef: {name: cutwatch}
          env:
            - name: MACHINE
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
          securityContext: {allowPrivilegeEscalation: false}
          volumeMounts:
            - {name: spool, mountPath: /var/spool/cutwatch}
            - {name: credential, mountPath: /etc/cutwatch, readOnly: true}
      containers:
        - name: retired
          image: cutwatch
          command: [sleep, infinity]
          securityContext: {allowPrivilegeEscalation: false}
      volumes:
        - name: spool
          hostPath: {path: /var/spool/cutwatch, type: Directory}
        - name: credential
          secret: {secretName: cutwatch-shipper}
