{{- define "duelcast.labels" -}}
app.kubernetes.io/name: duelcast
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .kind }}
{{- with .zone }}
duelcast/zone: {{ . | quote }}
{{- end }}
{{- end }}

{{- define "duelcast.pod" -}}
automountServiceAccountToken: false
# A service named duelcast would set variables that begin like the program's own.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "duelcast.container" -}}
image: {{ required "give the image that packaging/Containerfile builds" .Values.image }}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
{{- end }}

{{/* A pod template, for a root, a kind and a zone. */}}
{{- define "duelcast.machine" -}}
{{- $values := get .root.Values .kind -}}
metadata:
  labels: {{- include "duelcast.labels" . | nindent 4 }}
spec:
  {{- include "duelcast.pod" . | nindent 2 }}
  terminationGracePeriodSeconds: 45
  nodeSelector: {{ merge (ternary (dict) (dict "topology.kubernetes.io/zone" .zone) (empty .zone)) $values.nodeSelector | toJson }}
  tolerations: {{ toJson $values.tolerations }}
  {{- if eq .kind "lasting" }}
  # Two members of a cell must not fail together.
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- include "duelcast.labels" . | nindent 14 }}
  {{- end }}
  containers:
    - name: machine
      {{- include "duelcast.container" .root | nindent 6 }}
      env:
        - {name: DUELCAST_MACHINE, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: DUELCAST_ADDRESS, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        - {name: DUELCAST_CORES, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
        - {name: DUELCAST_JOIN, value: {{ .root.Release.Name }}-lasting}
        {{- with .zone }}
        - {name: DUELCAST_ZONE, value: {{ . | quote }}}
        {{- end }}
        {{- if eq .kind "lasting" }}
        - {name: DUELCAST_LASTING, value: "1"}
        {{- end }}
      ports: [{name: machine, containerPort: 6991}]
      # There is no liveness probe: the supervisor restarts its nodes, and the fleet drains a machine that hangs.
      readinessProbe: {httpGet: {path: /readyz, port: machine}, periodSeconds: 2}
      resources: {{ toJson $values.resources }}
      volumeMounts:
        - {name: fleet, mountPath: /etc/duelcast, readOnly: true}
        - {name: data, mountPath: /var/lib/duelcast}
        - {name: tmp, mountPath: /tmp}
  volumes:
    - {name: fleet, secret: {secretName: {{ .root.Values.fleetSecret | default (print .root.Release.Name "-fleet") }}, defaultMode: 288}}
    - {name: tmp, emptyDir: {}}
    {{- if eq .kind "passing" }}
    - {name: data, emptyDir: {}}
    {{- end }}
{{- end }}
