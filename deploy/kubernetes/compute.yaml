apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: compute
spec:
  serviceName: nodes
  # Change it with ./scale-compute, which drains the nodes that it removes.
  replicas: 6
  podManagementPolicy: Parallel
  # Above the 30 s for which cluster DNS may cache the previous address of a replaced pod.
  minReadySeconds: 45
  persistentVolumeClaimRetentionPolicy: { whenScaled: Delete, whenDeleted: Delete }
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
      # A node with a shard's last warm replica serves after SIGTERM, until another has loaded it.
      terminationGracePeriodSeconds: 21600
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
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
            # Kubernetes 1.35 and later copy this label from the pod's host.
            - name: LOGKV_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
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
            # These three are for the commands of `kubectl exec`.
            - name: LOGKV_ENDPOINT
              value: https://$(LOGKV_ADVERTISE)
            - name: LOGKV_TOKEN
              value: $(LOGKV_ADMIN_TOKEN)
            - name: LOGKV_CA_CERTIFICATE
              value: /etc/logkv/ca.crt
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
          # The rollout and the disruption budget wait until the node's replicas are warm, for up to 6 h.
          # With `warm=true`, the service would have no endpoint while every node loads.
          startupProbe:
            httpGet: { path: "/readyz?serving=true", port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 10800
            terminationGracePeriodSeconds: 30
          livenessProbe:
            httpGet: { path: /livez, port: https, scheme: HTTPS }
            timeoutSeconds: 5
            # A hung node serves no replica, so it does not get the pod's 6 h.
            terminationGracePeriodSeconds: 30
          # Tolerates 15 s, so that a sequencer handoff removes no node from the service.
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 5
          # The port stays open until every proxy has removed the endpoint.
          lifecycle:
            preStop: { sleep: { seconds: 15 } }
          resources:
            requests: { cpu: "8", memory: 32Gi }
            limits: { memory: 32Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: tls, mountPath: /etc/logkv, readOnly: true }
            - { name: temporary, mountPath: /tmp }
            - { name: cache, mountPath: /var/cache/logkv }
      volumes:
        - name: tls
          secret: { secretName: logkv-tls }
        # For `verify`, `backup` and `rebuild-index`, which cache up to 8 GiB.
        - name: temporary
          emptyDir: {}
  # The cache outlives its pod. kustomization.yaml can set its storage class.
  volumeClaimTemplates:
    - metadata: { name: cache }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 120Gi } }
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
