# Beside this file, put ca.pem from `twinstep init`, and a token that can only read:
#
#   twinstep token create --role reader --name prometheus > reader.token
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: twinstep
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: reader.token}
    static_configs:
      - targets: [a.lab.example:7400, b.lab.example:7400, c.lab.example:7400]
