# Three nodes on Kubernetes. docs/operations.md shows how to install them.

# For clients.
apiVersion: v1
kind: Service
metadata: {name: tidemark}
spec:
  selector: {app: tidemark}
  ports:
    - {name: sql, port: 5433}
    - {name: http, port: 8433}
    - {name: flight, port: 9433}
---
# Gives each node its lasting name. A node becomes ready only after its peers have reached it.
apiVersion: v1
kind: Service
metadata: {name: tidemark-nodes}
spec:
  selector: {app: tidemark}
  clusterIP: None
  publishNotReadyAddresses: true
  ports:
    - {name: peers, port: 7433}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidemark}
spec:
  selector: {matchLabels: {app: tidemark}}
  maxUnavailable: 1
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tidemark}
spec:
  replicas: 3
  serviceName: tidemark-nodes
  # No node is ready alone. An upgrade still restarts them one at a time.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: tidemark}}
  template:
    metadata: {labels: {app: tidemark}}
    spec:
      # SIGTERM starts a handover of up to 30 s.
      terminationGracePeriodSeconds: 45
      # Their variables would begin with TIDEMARK_, as settings do.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # Each pod counts as a host of its own, so two on one machine could hold a majority.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: tidemark}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          labelSelector: {matchLabels: {app: tidemark}}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
      containers:
        - name: node
          image: tidemark
          imagePullPolicy: IfNotPresent
          args: [node]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            # Kubernetes gives a pod this label from 1.35 on. Without it, all nodes are in one zone.
            - name: TIDEMARK_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: TIDEMARK_SECRET, valueFrom: {secretKeyRef: {name: tidemark, key: secret}}}
            - {name: TIDEMARK_PASSWORD, valueFrom: {secretKeyRef: {name: tidemark, key: password}}}
            - {name: TIDEMARK_DIR, value: /var/lib/tidemark/node}
            - {name: TIDEMARK_ADVERTISE, value: "$(POD).tidemark-nodes:7433"}
            - name: TIDEMARK_JOIN
              value: tidemark-0.tidemark-nodes:7433,tidemark-1.tidemark-nodes:7433,tidemark-2.tidemark-nodes:7433
            - {name: TIDEMARK_LISTEN, value: "0.0.0.0:7433"}
            - {name: TIDEMARK_SQL, value: "0.0.0.0:5433"}
            - {name: TIDEMARK_HTTP, value: "0.0.0.0:8433"}
            - {name: TIDEMARK_FLIGHT, value: "0.0.0.0:9433"}
            - {name: TIDEMARK_TLS_NAMES, value: "tidemark,tidemark.$(NAMESPACE),tidemark.$(NAMESPACE).svc"}
          # Opening a large folder takes a while.
          startupProbe: {httpGet: {path: /healthz, port: 8433}, periodSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: 8433}, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 8433}, periodSeconds: 2, timeoutSeconds: 2}
          # A node takes 60% of the limit as its --memory.
          resources:
            requests: {cpu: 2, memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
