apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: compute
spec:
  serviceName: nodes
  replicas: 3
  podManagementPolicy: Parallel
  # Above the 30 s for which cluster DNS may cache the previous address of a replaced pod.
  minReadySeconds: 45
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: logkv
      app.kubernetes.io/component: compute
  template:
    metadata:
      labels: *labels
    spec:
      serviceAccountName: logkv
      # The variables of the service `logkv` would also start with LOGKV_.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: *labels }
      # On the active sequencer's host, each latest read waits for a bucket request.
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels:
                    app.kubernetes.io/name: logkv
                    app.kubernetes.io/component: sequencer
      containers:
        - name: compute
          image: logkv
          args: [compute]
          envFrom:
            - configMapRef: { name: logkv }
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: POD_NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - name: LOGKV_LISTEN
              value: 0.0.0.0:7480
            - name: LOGKV_ADVERTISE
              value: $(POD_NAME).nodes.$(POD_NAMESPACE).svc:7480
            - name: LOGKV_CLUSTER_SECRETS
              valueFrom: { secretKeyRef: { name: logkv-cluster, key: secrets } }
            - name: LOGKV_ADMIN_TOKEN
              valueFrom: { secretKeyRef: { name: logkv-admin, key: token } }
            - name: LOGKV_SECONDARY_ADMIN_TOKEN
              valueFrom: { secretKeyRef: { name: logkv-admin, key: secondary-token, optional: true } }
            - name: LOGKV_THREADS
              value: "8"
            - name: LOGKV_MEMORY_SIZE
              value: 16GiB
            - name: LOGKV_CACHE_DIR
              value: /var/cache/logkv
            - name: LOGKV_CACHE_SIZE
              value: 100GiB
          ports:
            - { name: https, containerPort: 7480 }
          # A node answers once a sequencer has created the store.
          startupProbe:
            httpGet: { path: /livez, port: https, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: { path: /livez, port: https, scheme: HTTPS }
            timeoutSeconds: 5
          # Tolerates 15 s, so that a sequencer handoff removes no node from the service.
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 5
          resources:
            requests: { cpu: "8", memory: 32Gi, ephemeral-storage: 120Gi }
            limits: { memory: 32Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: tls, mountPath: /etc/logkv, readOnly: true }
            - { name: cache, mountPath: /var/cache/logkv }
      volumes:
        - name: tls
          secret: { secretName: logkv-tls }
        - name: cache
          emptyDir: { sizeLimit: 120Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: compute
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: logkv
      app.kubernetes.io/component: compute
