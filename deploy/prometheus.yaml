# An example to merge into Prometheus's configuration. docs/monitoring.md says how
# to get the certificate, and a token with the role monitor, which can read no rows or SQL.
rule_files: [alerts.yaml]

scrape_configs:
  # Two or three nodes at different sites. Each gives its view of the whole cluster.
  - job_name: braid-cluster
    metrics_path: /metrics/cluster
    scrape_interval: 30s
    scrape_timeout: 25s # a scrape waits for sites that have just gone dark
    scheme: https
    authorization: {credentials_file: /etc/prometheus/braid.token}
    tls_config: {ca_file: /etc/prometheus/braid.crt, server_name: braid}
    static_configs:
      - targets: ["10.1.0.1:7400", "10.2.0.1:7400"]

  # Every node that this Prometheus can reach.
  - job_name: braid-node
    scheme: https
    authorization: {credentials_file: /etc/prometheus/braid.token}
    tls_config: {ca_file: /etc/prometheus/braid.crt, server_name: braid}
    static_configs:
      - targets: ["10.1.0.1:7400", "10.1.0.2:7400"]
