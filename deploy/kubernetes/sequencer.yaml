apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: sequencer
spec:
  serviceName: nodes
  replicas: 2
  podManagementPolicy: Parallel
  # Above the 30 s for which cluster DNS may cache the previous address of a replaced pod.
  minReadySeconds: 45
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: logkv
      app.kubernetes.io/component: sequencer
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
          whenUnsatisfiable: DoNotSchedule
          labelSelector: { matchLabels: *labels }
      containers:
        - name: sequencer
          image: logkv
          args: [sequencer]
          envFrom:
            - configMapRef: { name: logkv }
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: POD_NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - name: LOGKV_LISTEN
              value: 0.0.0.0:7470
            - name: LOGKV_ADVERTISE
              value: $(POD_NAME).nodes.$(POD_NAMESPACE).svc:7470
            - name: LOGKV_CLUSTER_SECRETS
              valueFrom: { secretKeyRef: { name: logkv-cluster, key: secrets } }
            - name: LOGKV_METRICS_LISTEN
              value: 0.0.0.0:7471
            - name: LOGKV_THREADS
              value: "4"
            - name: LOGKV_MEMORY_SIZE
              value: 2GiB
          ports:
            - { name: cluster, containerPort: 7470 }
            - { name: https, containerPort: 7471 }
          livenessProbe:
            httpGet: { path: /livez, port: https, scheme: HTTPS }
            timeoutSeconds: 5
          resources:
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: tls, mountPath: /etc/logkv, readOnly: true }
      volumes:
        - name: tls
          secret: { secretName: logkv-tls }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: sequencer
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: logkv
      app.kubernetes.io/component: sequencer
