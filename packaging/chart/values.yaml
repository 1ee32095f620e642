# Built from packaging/Containerfile. Required.
image: ""
# Has the key fleet.toml, and one for each file that this names. It is RELEASE-fleet by default.
fleetSecret: ""
# Values of the label topology.kubernetes.io/zone. Give three or more, or none.
zones: []

# Machines that keep their names and disks. Those that the fleet file does not plan are spares.
lasting:
  perZone: 6
  storage: 100Gi
  storageClassName: null
  # A machine gets nodes for the cores that it requests. A CPU limit would stop it for parts of each second.
  resources: {requests: {cpu: 8, memory: 16Gi}}
  nodeSelector: {}
  tolerations: []

# Machines that come and go. Give them the lasting ones' cores, since the gauge takes all to be alike.
passing:
  perZone: 1
  resources: {requests: {cpu: 8, memory: 8Gi}}
  nodeSelector: {}
  tolerations: []

# Follows duelcast_fleet_wanted_machines. It is off because it needs an adapter that serves the highest of that
# gauge as an external metric. Turn it on once the cluster has one. See journal/joining.md.
autoscaling:
  enabled: false
  mostPerZone: 100

# nginx with a path for each edge, on port 8080 without TLS. Put your load balancer or ingress before it.
proxy:
  enabled: true
  replicas: 3
  workers: 2
  resources: {requests: {cpu: 2, memory: 1Gi}}
  serviceType: ClusterIP
