{{- range $role := list "meta" "data" }}
{{- $context := dict "root" $ "role" $role }}
{{- $volume := (get $.Values $role).volume }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  clusterIP: None
  # A node becomes ready only after the others have reached it.
  publishNotReadyAddresses: true
  selector: {{- include "photostore.labels" $context | nindent 4 }}
  ports: [{name: service, port: 7000}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "photostore.labels" $context | nindent 6 }}
{{- range $zone := $.Values.zones }}
{{- $context := dict "root" $ "role" $role "zone" $zone }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "photostore.workloadName" $context }}
spec:
  serviceName: {{ $.Release.Name }}-{{ $role }}
  replicas: {{ get $zone $role }}
  podManagementPolicy: Parallel
  # A rolling update would restart a node of every zone at once, and so could stop all replicas of an object.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "photostore.labels" $context | nindent 6 }}
  template: {{- include "photostore.pod" $context | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $volume.size }}}}
        {{- with $volume.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
{{- end }}
{{- end }}
