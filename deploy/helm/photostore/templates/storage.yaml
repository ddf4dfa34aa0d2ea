{{- $names := list }}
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
{{- $name := include "photostore.workloadName" $context }}
{{- $names = append $names $name }}
{{- /* Its controller labels each pod with the name and 11 further characters, and a label has at most 63. */}}
{{- if and (gt (len $name) 52) (get $zone $role) }}
{{- fail (printf "the StatefulSet name %s has %d characters, expected at most 52; shorten the release name" $name (len $name)) }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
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
{{- /* Helm deletes a StatefulSet that is no longer rendered, and with it the nodes that hold the data. */}}
{{- range (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items }}
{{- $isOfRelease := eq (dig "metadata" "annotations" "meta.helm.sh/release-name" "" .) $.Release.Name }}
{{- $isOfChart := eq (dig "spec" "selector" "matchLabels" "app.kubernetes.io/name" "" .) "photostore" }}
{{- if and $isOfRelease $isOfChart .spec.replicas (not (has .metadata.name $names)) }}
{{- fail (printf "zones no longer lists the zone of the StatefulSet %s, which has %d nodes; keep that entry until you have retired them and lowered its counts to 0" .metadata.name (int .spec.replicas)) }}
{{- end }}
{{- end }}
