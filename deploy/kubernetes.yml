# Five nodes on Kubernetes. docs/operations.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: grouplog
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: grouplog}
  ports:
    - {name: https, port: 7400}
    - {name: peers, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: grouplog
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: grouplog}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: grouplog
spec:
  serviceName: grouplog
  replicas: 5
  # A node is ready only with a quorum, so none may wait for another to start.
  podManagementPolicy: Parallel
  # A node is ready before it has caught up, so upgrade one pod at a time by hand, with `grouplog status --wait` between.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: grouplog}
  template:
    metadata:
      labels: {app: grouplog}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 45
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: grouplog}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: grouplog}
      containers:
        - name: grouplog
          image: grouplog:0.7.0 # build it from the Dockerfile, and name your registry here
          # --memory also sets how many tablets can stay connected, at 64 KiB each, whatever the limit on open files.
          args: [serve, --identity, /etc/grouplog/$(POD).json, --data, /data, --memory, 12GiB, --log-format, json]
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: https, containerPort: 7400}
            - {name: peers, containerPort: 7401}
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            timeoutSeconds: 5
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: mark, mountPath: /mark}
            - {name: identities, mountPath: /etc/grouplog, readOnly: true}
      volumes:
        # It outlives the container, and never comes back with a restored disk.
        - name: mark
          emptyDir: {medium: Memory}
        - name: identities
          secret: {secretName: grouplog-identities}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 100Gi}
