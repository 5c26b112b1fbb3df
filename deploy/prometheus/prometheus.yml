global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  # Each node tells of the whole cluster, so two are enough. These are their ports for viewers.
  - job_name: cutwatch
    scheme: https
    tls_config: {ca_file: viewers/certificate.pem}
    basic_auth: {username: viewer, password_file: viewers/password}
    static_configs:
      - targets: ["db1:7403", "db2:7403"]
