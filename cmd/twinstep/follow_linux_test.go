package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/known"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// buildNextVersion builds a twinstep whose rules have another number.
func buildNextVersion(t *testing.T, dir string) string {
	source, _ := filepath.Abs("next.go")
	next, overlay, binary := filepath.Join(dir, "next.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "next")
	text, _ := json.Marshal(map[string]any{"Replace": map[string]string{source: next}})
	os.WriteFile(next, []byte("package main\nimport \"github.com/twinstep/twinstep/internal/protocol/format\"\nfunc init() { format.Rules.Version += \"-next\" }\n"), 0o600)
	os.WriteFile(overlay, text, 0o600)
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", binary, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

func TestAWorkerFollowsItsClusterOnlyToWhatItsKeyHasSignedAndBackAgain(t *testing.T) {
	long.Test(t)
	t.Parallel()
	followAndReturn(t, func(string) {})
}

func TestKnownBugAFollowerThatWaitsForAReleaseIsCalledStopped(t *testing.T) {
	known.Failing(t, "b2-known-65", "it runs, and is called stopped")
	followAndReturn(t, func(data string) {
		said, _ := exec.Command("twinstep", "worker", "status", "--json", "--data", data).CombinedOutput()
		if strings.Contains(string(said), `"state":"stopped"`) {
			t.Fatalf("it runs, and is called stopped: %s", said)
		} else if !strings.Contains(string(said), `"state":`) {
			t.Fatalf("%s", said)
		}
	})
}

// followAndReturn calls whileWaiting with the follower's directory, once that has refused a release.
func followAndReturn(t *testing.T, whileWaiting func(data string)) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, dir := t.Context(), t.TempDir()
	next, link, releases := buildNextVersion(t, dir), filepath.Join(dir, "twinstep"), t.TempDir()
	run := func(args ...string) string {
		t.Helper()
		out, err := exec.Command(next, args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return strings.TrimSpace(string(out))
	}
	public := run("release", "key", dir+"/operator.key")
	run("release", "key", dir+"/thief.key")
	run("release", "sign", next, "--key", dir+"/thief.key", "--out", releases)

	installed, err := exec.LookPath("twinstep")
	must(err)
	must(os.Symlink(installed, link))
	cluster, err := local.Start(ctx, link, dir, 1)
	must(err)
	defer cluster.Stop()
	follower, err := cluster.AddWorker(ctx, local.Worker{Name: "home", Owner: "home", Flags: []string{"--wasm-only", "--follow", public}})
	must(err)
	await := func(line string, times int) {
		t.Helper()
		must(cluster.Until(ctx, line, func() (bool, error) { return strings.Count(follower.Log(1<<20), line) >= times, nil }))
	}
	install := func(binary string) {
		cluster.Coordinators[0].Kill()
		must(os.Remove(link))
		must(os.Symlink(binary, link))
		must(cluster.Coordinators[0].Start("--releases", releases))
	}
	await("connected to the cluster", 1)
	install(next)
	await("not signed with the key", 1)
	whileWaiting(follower.Disk())
	run("release", "sign", next, "--key", dir+"/operator.key", "--out", releases)
	await("connected to the cluster", 2)
	install(installed)
	await("connected to the cluster", 3)
}
