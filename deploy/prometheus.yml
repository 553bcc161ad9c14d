# A certificate names a kind of node rather than a machine, so each kind has its own job.
# For a cluster with no credentials, leave out "scheme" and "tls_config".
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tallyfs-coordinator
    scheme: https
    tls_config:
      server_name: coordinator.tallyfs.invalid
      ca_file: /etc/tallyfs/ca.pem
      cert_file: /etc/tallyfs/monitor.pem
      key_file: /etc/tallyfs/monitor.pem
    static_configs:
      - targets: ["c1:7400", "c2:7400", "c3:7400", "c4:7400", "c5:7400"]
  - job_name: tallyfs-chunkserver
    scheme: https
    tls_config:
      server_name: chunkserver.tallyfs.invalid
      ca_file: /etc/tallyfs/ca.pem
      cert_file: /etc/tallyfs/monitor.pem
      key_file: /etc/tallyfs/monitor.pem
    static_configs:
      - targets: ["s17:7410", "s18:7410", "s19:7410"]
  - job_name: tallyfs-gateway
    scheme: https
    tls_config:
      server_name: gateway.tallyfs.invalid
      ca_file: /etc/tallyfs/ca.pem
      cert_file: /etc/tallyfs/monitor.pem
      key_file: /etc/tallyfs/monitor.pem
    static_configs:
      - targets: ["g1:7480"]
