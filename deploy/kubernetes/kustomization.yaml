# Set the image, the bucket and the storage class below, and create the secrets that docs/kubernetes.md describes.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: logkv
resources:
  - services.yaml
  - sequencer.yaml
  - compute.yaml
images:
  - name: logkv
    newName: registry.example.com/logkv
    newTag: 0.6.0
configMapGenerator:
  - name: logkv
    literals:
      - LOGKV_BUCKET_URL=s3://BUCKET
      - AWS_REGION=us-east-1
      - LOGKV_TLS_CERTIFICATE=/etc/logkv/tls.crt
      - LOGKV_TLS_KEY=/etc/logkv/tls.key
      - LOGKV_TLS_CA_CERTIFICATE=/etc/logkv/ca.crt
# The caches use the default storage class. Reads that miss the memory need a class of local SSDs:
# patches:
#   - target: { kind: StatefulSet, name: compute }
#     patch: '[{op: add, path: /spec/volumeClaimTemplates/0/spec/storageClassName, value: CLASS}]'
