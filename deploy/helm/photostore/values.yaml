# The image that you have built from the Dockerfile, such as example.com/photostore:0.6.0.
image: ""
imagePullSecrets: []
# An existing Secret whose key "secret" holds the output of `photostore secret`.
secretName: photostore
# The ID that `photostore init` prints. With it, no node joins another cluster that has the same secret.
clusterID: ""

# The number of nodes of each role in each zone. A name is a value of the label topology.kubernetes.io/zone.
# A single zone without a name runs on any machine. Retire a node before you lower its count.
zones:
  - {name: "", meta: 3, data: 6, gateway: 2}

# For each role: "memory" is the container's request and limit, of which the process takes its default --memory
# or three quarters, whichever is less. "flags" are appended to its command.
meta:
  memory: 4Gi
  flags: []
  nodeSelector: {}
  tolerations: []
  # The index belongs on an SSD.
  volume: {size: 100Gi, storageClass: ""}
data:
  memory: 2Gi
  flags: []
  nodeSelector: {}
  tolerations: []
  # Each volume should be one local disk, since the store replicates by itself.
  volume: {size: 1Ti, storageClass: ""}
gateway:
  memory: 3Gi
  flags: []
  nodeSelector: {}
  tolerations: []
  serviceType: ClusterIP
  # An existing Secret of the type kubernetes.io/tls. With it, the service offers only HTTPS.
  tlsSecretName: ""
