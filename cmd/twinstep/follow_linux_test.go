package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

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

	if said, err := exec.Command("twinstep", "release", "sign", next, "--key", dir+"/operator.key", "--out", releases).CombinedOutput(); err == nil {
		t.Fatalf("it signed a binary with other rules as one of its own version: %s", said)
	}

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
	// It is offline for a moment each time that it tries again.
	said, _ := exec.Command("twinstep", "worker", "status", "--json", "--data", follower.Disk()).CombinedOutput()
	if !regexp.MustCompile(`"state":"(waiting|offline)"`).Match(said) {
		t.Errorf("a follower that waits for a release has the status %s", said)
	}
	run("release", "sign", next, "--key", dir+"/operator.key", "--out", releases)
	await("connected to the cluster", 2)
	install(installed)
	await("connected to the cluster", 3)
}
