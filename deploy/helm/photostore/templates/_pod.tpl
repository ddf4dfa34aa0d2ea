{{/* Each template takes a dictionary of "root", "role" and, where it applies, "zone". */}}

{{- define "photostore.workloadName" -}}
{{ list .root.Release.Name .role .zone.name | compact | join "-" }}
{{- end }}

{{- define "photostore.labels" -}}
app.kubernetes.io/name: photostore
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- if .zone }}
photostore/zone: {{ .zone.name | quote }}
{{- end }}
{{- end }}

{{- define "photostore.domain" -}}
{{ .root.Release.Name }}-{{ .role }}.{{ .root.Release.Namespace }}.svc
{{- end }}

{{- define "photostore.metaAddresses" -}}
{{- $addresses := list }}
{{- range $zone := .root.Values.zones }}
{{- $meta := dict "root" $.root "role" "meta" "zone" $zone }}
{{- range $ordinal := until (int $zone.meta) }}
{{- $host := printf "%s-%d.%s" (include "photostore.workloadName" $meta) $ordinal (include "photostore.domain" $meta) }}
{{- $addresses = append $addresses (printf "%s:7000" $host) }}
{{- end }}
{{- end }}
{{- join "," $addresses | required "zones has no metadata node, expected 3 or 5" }}
{{- end }}

{{- define "photostore.pod" -}}
{{- $values := get .root.Values .role }}
metadata:
  labels: {{- include "photostore.labels" . | nindent 4 }}
  annotations: {prometheus.io/scrape: "true", prometheus.io/port: "8000"}
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  terminationGracePeriodSeconds: 90
  imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
  tolerations: {{ toJson $values.tolerations }}
  nodeSelector: {{ merge (ternary (dict) (dict "topology.kubernetes.io/zone" .zone.name) (empty .zone.name)) $values.nodeSelector | toJson }}
  {{- if eq .role "meta" }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- include "photostore.labels" (omit . "zone") | nindent 14 }}
  {{- else }}
  topologySpreadConstraints:
    - topologyKey: kubernetes.io/hostname
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- include "photostore.labels" . | nindent 10 }}
  {{- end }}
  securityContext:
    runAsNonRoot: true
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: photostore
      image: {{ .root.Values.image | quote }}
      args:
        - {{ .role }}
        - --name=$(POD_NAME)
        - --monitor-listen=[$(POD_IP)]:8000
        {{- with .zone.name }}
        - --zone={{ . }}
        {{- end }}
        {{- if ne .role "gateway" }}
        - --host=$(NODE_NAME)
        - --dir=/data/node
        - --listen=[$(POD_IP)]:7000
        - --advertise=$(POD_NAME).{{ include "photostore.domain" . }}:7000
        {{- else if $values.tlsSecretName }}
        - --listen=
        - --tls-listen=[$(POD_IP)]:9000
        - --tls-certificate=/etc/photostore/tls/tls.crt
        - --tls-key=/etc/photostore/tls/tls.key
        {{- else }}
        - --listen=[$(POD_IP)]:9000
        {{- end }}
        {{- range $values.flags }}
        - {{ quote . }}
        {{- end }}
      env:
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: PHOTOSTORE_META, value: {{ include "photostore.metaAddresses" . | quote }}}
        - {name: PHOTOSTORE_SECRET_FILE, value: /etc/photostore/cluster/secret}
        {{- with .root.Values.clusterID }}
        - {name: PHOTOSTORE_CLUSTER_ID, value: {{ quote . }}}
        {{- end }}
      ports:
        - {name: service, containerPort: {{ eq .role "gateway" | ternary 9000 7000 }}}
        - {name: monitor, containerPort: 8000}
      readinessProbe:
        httpGet: {path: /readyz, port: monitor}
        periodSeconds: 2
        failureThreshold: 1
      resources:
        limits: {memory: {{ $values.memory }}}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: secret, mountPath: /etc/photostore/cluster, readOnly: true}
        - {name: temporary, mountPath: /var/tmp}
        {{- if ne .role "gateway" }}
        - {name: data, mountPath: /data}
        {{- else if $values.tlsSecretName }}
        - {name: tls, mountPath: /etc/photostore/tls, readOnly: true}
        {{- end }}
  volumes:
    - {name: secret, secret: {secretName: {{ quote .root.Values.secretName }}, defaultMode: 288}}
    - {name: temporary, emptyDir: {}}
    {{- with $values.tlsSecretName }}
    - {name: tls, secret: {secretName: {{ quote . }}, defaultMode: 288}}
    {{- end }}
{{- end }}
