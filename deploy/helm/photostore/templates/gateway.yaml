apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  type: {{ .Values.gateway.serviceType }}
  selector: {{- include "photostore.labels" (dict "root" $ "role" "gateway") | nindent 4 }}
  ports: [{name: s3, port: {{ empty .Values.gateway.tlsSecretName | ternary 80 443 }}, targetPort: service}]
{{- range $zone := .Values.zones }}
{{- $context := dict "root" $ "role" "gateway" "zone" $zone }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "photostore.workloadName" $context }}
spec:
  replicas: {{ $zone.gateway }}
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {{- include "photostore.labels" $context | nindent 6 }}
  template: {{- include "photostore.pod" $context | nindent 4 }}
{{- end }}
