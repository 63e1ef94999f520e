# Bind this account to a role that has deploy/s3-policy.json.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: logkv
automountServiceAccountToken: false
---
# The endpoint of clients.
apiVersion: v1
kind: Service
metadata:
  name: logkv
spec:
  trafficDistribution: PreferSameZone
  selector:
    app.kubernetes.io/name: logkv
    app.kubernetes.io/component: compute
  ports:
    - name: api
      port: 7480
---
# Gives each process the name POD.nodes.NAMESPACE.svc, so one wildcard certificate covers them all.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  # Processes must reach each other in order to become ready.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: logkv
