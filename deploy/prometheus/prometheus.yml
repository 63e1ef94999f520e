# Scrapes the pods of deploy/kubernetes. The rules and the dashboard need one job, named `logkv`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: logkv
    scheme: https
    tls_config:
      ca_file: /etc/logkv/ca.crt
      server_name: logkv.logkv.svc
    kubernetes_sd_configs:
      - role: pod
        namespaces: { names: [logkv] }
    relabel_configs:
      - source_labels:
          - __meta_kubernetes_pod_label_app_kubernetes_io_name
          - __meta_kubernetes_pod_container_port_name
        regex: logkv;https
        action: keep
      - source_labels: [__meta_kubernetes_pod_name]
        target_label: instance
