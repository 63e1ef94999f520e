# Set the image and the bucket below, and create the two secrets that docs/operations.md describes.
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
    newTag: 0.3.0
configMapGenerator:
  - name: logkv
    literals:
      - LOGKV_BUCKET_URL=s3://BUCKET
      - AWS_REGION=us-east-1
      - LOGKV_TLS_CERTIFICATE=/etc/logkv/tls.crt
      - LOGKV_TLS_KEY=/etc/logkv/tls.key
      - LOGKV_TLS_CA_CERTIFICATE=/etc/logkv/ca.crt
