apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: sequencer
spec:
  serviceName: nodes
  # A standby remains after the loss of a zone.
  replicas: 3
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
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          # A lost zone, whose hosts are tainted, does not keep pods out of the others.
          nodeTaintsPolicy: Honor
          labelSelector: { matchLabels: *labels }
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
            # Kubernetes 1.35 and later copy this label from the pod's host.
            - name: LOGKV_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            - name: LOGKV_LISTEN
              value: 0.0.0.0:7470
            - name: LOGKV_ADVERTISE
              value: $(POD_NAME).nodes.$(POD_NAMESPACE).svc:7470
            - name: LOGKV_CLUSTER_SECRETS
              valueFrom: { secretKeyRef: { name: logkv-cluster, key: secrets } }
            - name: LOGKV_METRICS_LISTEN
              value: 0.0.0.0:7471
            # One in each zone, so that reads stay in their zone.
            - name: LOGKV_REPLICAS
              value: "3"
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
          # Succeeds on the active sequencer, and on a standby that could take its handoff.
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 5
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
            - { name: temporary, mountPath: /tmp }
      volumes:
        - name: tls
          secret: { secretName: logkv-tls }
        # For `verify`, `backup` and `rebuild-index`, which cache up to 8 GiB.
        - name: temporary
          emptyDir: {}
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
