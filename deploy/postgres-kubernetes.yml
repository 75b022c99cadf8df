# Two connectors to PostgreSQL, of which one stands by. docs/postgres.md has the steps.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: grouplog-postgres
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: grouplog-postgres}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: grouplog-postgres
spec:
  replicas: 2
  # A connector whose file is not the one that `init` has applied exits. That must stop a rollout before it ends the one at work.
  minReadySeconds: 15
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  selector:
    matchLabels: {app: grouplog-postgres}
  template:
    metadata:
      labels: {app: grouplog-postgres}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: grouplog-postgres}
      containers:
        - name: connector
          image: grouplog:0.7.0 # build it from the Dockerfile, and name your registry here
          args: [postgres, run, /etc/grouplog/postgres.toml, --profile, /etc/grouplog/connector.json, --metrics, ":7402"]
          envFrom:
            - secretRef: {name: grouplog-postgres-env, optional: true} # PG* variables
          ports:
            - {name: metrics, containerPort: 7402}
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          readinessProbe: # a standby is ready too
            httpGet: {port: metrics, path: /metrics}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true}
          volumeMounts:
            - {name: configuration, mountPath: /etc/grouplog, readOnly: true}
      volumes:
        - name: configuration
          secret: {secretName: grouplog-postgres}
