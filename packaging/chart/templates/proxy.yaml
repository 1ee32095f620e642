{{- if .Values.proxy.enabled }}
{{- $proxy := dict "root" $ "kind" "proxy" }}
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ .Release.Name }}-proxy}
data:
  nginx.conf: |
    daemon off;
    pid /tmp/nginx.pid;
    error_log stderr crit;
    worker_processes {{ .Values.proxy.workers }};
    worker_rlimit_nofile 17000;
    events { worker_connections 16384; }
    http {
      access_log off;
      {{- range list "client_body" "proxy" "fastcgi" "uwsgi" "scgi" }}
      {{ . }}_temp_path /tmp/{{ . }};
      {{- end }}
      include /tmp/site.conf;
    }
  start: |
    recipes=/usr/share/duelcast/examples/proxies
    listen='listen 8080;'
    if grep -qs . /proc/net/if_inet6; then listen="$listen listen [::]:8080;"; fi
    sed -e "s/^server {/& $listen/" -e '/access_log/d' -e 's|/var/log/nginx/[a-z.-]*|stderr|' $recipes/nginx.conf >/tmp/recipe
    rm -f /tmp/site.conf
    trap '' HUP
    nginx='/usr/sbin/nginx -e stderr -c /etc/duelcast-proxy/nginx.conf'
    $recipes/follow-fleet {{ .Release.Name }}-lasting /tmp/recipe /tmp/site.conf sh -c "$nginx -tq && kill -HUP $$" &
    until [ -e /tmp/site.conf ]; do sleep 0.2; done
    exec $nginx
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ .Release.Name }}-proxy}
spec:
  replicas: {{ .Values.proxy.replicas }}
  selector:
    matchLabels: {{- include "duelcast.labels" $proxy | nindent 6 }}
  template:
    metadata:
      labels: {{- include "duelcast.labels" $proxy | nindent 8 }}
    spec:
      {{- include "duelcast.pod" . | nindent 6 }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "duelcast.labels" $proxy | nindent 14 }}
      containers:
        - name: nginx
          {{- include "duelcast.container" . | nindent 10 }}
          command: [sh, /etc/duelcast-proxy/start]
          ports: [{name: http, containerPort: 8080}]
          readinessProbe: {tcpSocket: {port: http}, periodSeconds: 2}
          resources: {{ toJson .Values.proxy.resources }}
          volumeMounts:
            - {name: settings, mountPath: /etc/duelcast-proxy}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: settings, configMap: {name: {{ .Release.Name }}-proxy}}
        - {name: tmp, emptyDir: {}}
---
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}}
spec:
  type: {{ .Values.proxy.serviceType }}
  selector: {{- include "duelcast.labels" $proxy | nindent 4 }}
  ports: [{name: http, port: 80, targetPort: http}]
{{- end }}
