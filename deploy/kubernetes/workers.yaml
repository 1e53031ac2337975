# One owner's workers for one night. They exit when there is no more work, and the
# cluster can then give their machines back. docs/fleets.md says how to make the secret.
apiVersion: batch/v1
kind: Job
metadata:
  generateName: twinstep-workers-
spec:
  parallelism: 20
  completions: 20
  # A pod that crashes is replaced. By default, the seventh crash among them would end them all.
  backoffLimit: 200
  ttlSecondsAfterFinished: 86400
  podFailurePolicy:
    rules:
      # Status 2 is a mistake in the flags or the token.
      - action: FailJob
        onExitCodes: {operator: In, values: [2]}
      # A pod whose machine is taken away is replaced, however often.
      # A worker that leaves in good order has this status. With 0, it would count as a completion.
      - action: Ignore
        onExitCodes: {operator: In, values: [75]}
      - action: Ignore
        onPodConditions: [{type: DisruptionTarget, status: "True"}]
  template:
    metadata:
      labels: {app.kubernetes.io/name: twinstep, app.kubernetes.io/component: worker}
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      # After SIGTERM a worker finishes the runs in hand, if it has the time. Keep its --grace a little below this.
      terminationGracePeriodSeconds: 900
      # The jail, in which a lab's executable runs, needs Linux on x86-64 with AVX2. It traces
      # its own child with ptrace, and gives that a seccomp filter. It needs no capability and
      # no namespace, and the runtime's default profile allows all that it does. It does not
      # work on a host with kernel.yama.ptrace_scope above 1. A worker that lacks the jail
      # still runs WebAssembly.
      nodeSelector: {kubernetes.io/os: linux, kubernetes.io/arch: amd64}
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: registry.example/twinstep
          # Keep --slots, --memory and --disk in step with the resources below.
          args: [worker, --token-file, /etc/twinstep/join.token, --data, /data/worker, --json, --nice, "0",
                 --slots, "4", --memory, 7GiB, --disk, 18GiB, --time-limit, 10h, --idle-exit, 10m, --grace, 890s, --stopped-status, "75"]
          resources:
            requests: {cpu: "4", memory: 8Gi, ephemeral-storage: 20Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: token, mountPath: /etc/twinstep, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - name: token
          secret: {secretName: twinstep-join, defaultMode: 0440}
        - name: data
          emptyDir: {sizeLimit: 20Gi}
