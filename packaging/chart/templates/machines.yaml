{{- $zones := .Values.zones | default (list "") }}
{{- $all := dict "root" $ "kind" "lasting" }}
# The name by which machines join. Lasting ones must find each other before they are ready.
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-lasting}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "duelcast.labels" $all | nindent 4 }}
  ports: [{name: machine, port: 6991}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .Release.Name }}-lasting}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "duelcast.labels" $all | nindent 6 }}
{{- range $zone := $zones }}
{{- $name := compact (list $.Release.Name $zone) | join "-" }}
{{- $lasting := dict "root" $ "kind" "lasting" "zone" $zone }}
{{- $passing := dict "root" $ "kind" "passing" "zone" $zone }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}}
spec:
  serviceName: {{ $.Release.Name }}-lasting
  replicas: {{ $.Values.lasting.perZone }}
  podManagementPolicy: Parallel
  # A set would roll on beside a pod that is down, and the zones' sets at once. Either can stop a cell.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "duelcast.labels" $lasting | nindent 6 }}
  template: {{- include "duelcast.machine" $lasting | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ toJson $.Values.lasting.storageClassName }}
        resources: {requests: {storage: {{ $.Values.lasting.storage }}}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ $name }}}
spec:
  {{- if not $.Values.autoscaling.enabled }}
  replicas: {{ $.Values.passing.perZone }}
  {{- end }}
  strategy: {rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}}
  selector:
    matchLabels: {{- include "duelcast.labels" $passing | nindent 6 }}
  template: {{- include "duelcast.machine" $passing | nindent 4 }}
{{- if $.Values.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: {{ $name }}}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ max 1 $.Values.passing.perZone }}
  maxReplicas: {{ $.Values.autoscaling.mostPerZone }}
  metrics:
    - type: External
      external:
        metric: {name: duelcast_fleet_wanted_machines}
        # Each zone takes its share.
        target: {type: AverageValue, averageValue: {{ len $zones | quote }}}
  behavior:
    scaleDown:
      policies: [{type: Percent, value: 10, periodSeconds: 60}]
{{- end }}
{{- end }}
