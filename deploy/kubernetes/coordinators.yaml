# Three coordinators, for Kubernetes 1.28 or later. docs/fleets.md says how to make the
# secret that they need. Set the image, and the volumes' class and size.
apiVersion: v1
kind: Service
metadata:
  name: twinstep
spec:
  # Each node has a name of its own, and no balancer stands in front.
  clusterIP: None
  # No node is ready until it has heard from the others.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: twinstep, app.kubernetes.io/component: coordinator}
  ports:
    - {name: api, port: 7400}
    - {name: log, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: twinstep
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: twinstep, app.kubernetes.io/component: coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: twinstep
spec:
  serviceName: twinstep
  replicas: 3
  ordinals: {start: 1}
  # The cluster forms only once every node has started.
  podManagementPolicy: Parallel
  # A rolling update would wait for ever: all nodes must change their version, or their
  # list of nodes, together. Delete the pods to apply a change.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: twinstep, app.kubernetes.io/component: coordinator}
  template:
    metadata:
      labels: {app.kubernetes.io/name: twinstep, app.kubernetes.io/component: coordinator}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: twinstep, app.kubernetes.io/component: coordinator}
      # The referee runs programs in the jail, so it needs what a worker does: see workers.yaml.
      nodeSelector: {kubernetes.io/os: linux, kubernetes.io/arch: amd64}
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: coordinator
          image: registry.example/twinstep
          args: [coordinator, --config, /etc/twinstep/node-$(NODE).conf, --data, /data/node, --json]
          env:
            - {name: XDG_STATE_HOME, value: /notes}
            - name: NODE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          ports:
            - {name: api, containerPort: 7400}
            - {name: log, containerPort: 7401}
          # A node opens its ledger before it answers, and that can take a while.
          startupProbe:
            httpGet: {path: /livez, port: api, scheme: HTTPS}
            failureThreshold: 360
          livenessProbe:
            httpGet: {path: /livez, port: api, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/twinstep, readOnly: true}
            - {name: data, mountPath: /data}
            - {name: notes, mountPath: /notes}
      volumes:
        - name: config
          secret: {secretName: twinstep-nodes, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
    # A node's notes show it when its data is old or gone. So leave this volume out of snapshots.
    - metadata: {name: notes}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
