# One site of three nodes, which joins a cluster that exists. docs/install.md says what to change.
apiVersion: v1
kind: Service
metadata:
  name: braid
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: braid}
  ports: [{name: braid, port: 7400}]
---
# A drain of Kubernetes nodes must leave every split a copy, and the ledger its majority.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: braid
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: braid}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: braid
spec:
  serviceName: braid
  replicas: 3
  # Releases with different wire versions cannot run side by side, so a new image waits until you delete the pods.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: braid}
  template:
    metadata:
      labels: {app: braid}
    spec:
      automountServiceAccountToken: false
      # Otherwise the service named braid would add variables that begin with BRAID_.
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      # Copies on one machine would be lost together.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: braid}
      initContainers:
        - name: join
          image: &image braid:local
          command: [sh, -c]
          args:
            - >-
              test -e /etc/braid/node.yaml ||
              braid join "$SEED" --name "$SITE/$POD" --data /var/lib/braid/data
              --address "$POD.braid.$NAMESPACE.svc:7400" --wide-address "$POD.$WIDE_DOMAIN:7400"
          env:
            - {name: SITE, value: lagos}
            - {name: SEED, value: "braid-0.hamburg.example.com:7400"}
            - {name: WIDE_DOMAIN, value: lagos.example.com}
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: BRAID_JOIN_TOKEN, valueFrom: {secretKeyRef: {name: braid-join, key: token, optional: true}}}
          volumeMounts: &mounts
            - {name: identity, mountPath: /etc/braid}
            - {name: data, mountPath: /var/lib/braid}
      containers:
        - name: node
          image: *image
          ports: [{name: braid, containerPort: 7400}]
          resources:
            limits: {cpu: "8", memory: 20Gi}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: braid, path: /healthz}
          volumeMounts: *mounts
  volumeClaimTemplates:
    - metadata: {name: identity}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
