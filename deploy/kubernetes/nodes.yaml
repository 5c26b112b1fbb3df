apiVersion: v1
kind: Service
metadata:
  name: cutwatch
spec:
  clusterIP: None
  publishNotReadyAddresses: true # Nodes must find each other to become ready.
  selector: {app: cutwatch-node}
  ports:
    - {name: api, port: 7400}
    - {name: histories, port: 7401}
    - {name: ledger, port: 7402}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: cutwatch
spec:
  serviceName: cutwatch
  replicas: 3
  podManagementPolicy: Parallel # The cluster forms only when all founders are up.
  updateStrategy: {type: OnDelete} # An upgrade stops all nodes at once.
  selector:
    matchLabels: {app: cutwatch-node}
  template:
    metadata:
      labels: {app: cutwatch-node}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsUser: 1000, runAsGroup: 1000, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: cutwatch-node}
      containers:
        - name: node
          image: cutwatch
          args:
            - node
            - $(CUTWATCH_START)
            - --dir=/var/lib/cutwatch/node
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).cutwatch.cutwatch.svc:7400
            - --peers=$(CUTWATCH_CLUSTER)
            - --health-port=7404
          envFrom:
            - configMapRef: {name: cutwatch}
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext: {allowPrivilegeEscalation: false}
          startupProbe:
            httpGet: {path: /health, port: 7404}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /health, port: 7404}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: 7404}
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/cutwatch}
            - {name: credential, mountPath: /etc/cutwatch, readOnly: true}
      volumes:
        - name: credential
          secret: {secretName: cutwatch-node}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cutwatch
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: cutwatch-node}
