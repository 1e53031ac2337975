package main

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestACrashAsProcessOneDoesNotLookLikeAWrongFlag(t *testing.T) {
	jailtest.Require(t, exec.Command("unshare", "-rpf", "true").Run())
	s := newSite(t, 1)
	cmd := s.startUntil("enrolled", "unshare", "-rpf", "--kill-child", "twinstep", "worker", "--wasm-only", "--data", "east", "--token", s.joinToken("east"))
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", cmd.Process.Pid))
	s.must(err)
	first, err := strconv.Atoi(strings.TrimSpace(string(children)))
	s.must(err)
	s.must(syscall.Kill(first, syscall.SIGABRT))
	if cmd.Wait(); cmd.ProcessState.ExitCode() != 128+int(syscall.SIGABRT) {
		t.Errorf("it ended with %v", cmd.ProcessState)
	}
}

func TestAWorkerSaysWhatItsHostDoesToIt(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	firewall := httptest.NewUnstartedServer(nil)
	firewall.EnableHTTP2 = true
	firewall.StartTLS()
	t.Cleanup(firewall.Close)
	token, err := identity.ParseToken(s.joinToken("east"))
	s.must(err)
	s.startUntil("--memory is more than this machine", "twinstep", "worker", "--data", "small", "--token", token.String(), "--memory", "1000TB")
	s.startUntil("no machine will use the checkpoints", "twinstep", "worker", "--wasm-only", "--data", "lone", "--token", token.String(), "--shared", t.TempDir())
	if exec.Command("strace", "-D", "-o", os.DevNull, "true").Run() == nil {
		s.startUntil("connected to the cluster", "strace", "-D", "-f", "--seccomp-bpf", "-o", os.DevNull, "-e", "trace=flock", "-e", "inject=flock:error=ENOSYS",
			"twinstep", "worker", "--wasm-only", "--data", "lustre", "--token", token.String())
	}
	portal, old := httptest.NewServer(nil), httptest.NewUnstartedServer(nil)
	t.Cleanup(portal.Close)
	old.TLS = &tls.Config{MaxVersion: tls.VersionTLS12}
	old.StartTLS()
	t.Cleanup(old.Close)
	for i, middlebox := range []*httptest.Server{firewall, portal, old} {
		token.Nodes = []string{middlebox.Listener.Addr().String()}
		s.startUntil("proxy or firewall", "twinstep", "worker", "--data", fmt.Sprint("office-", i), "--token", token.String())
	}
}

func TestACloudsNoticeEndsAWorkerAsSIGTERMDoes(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	var preempted atomic.Bool
	cloud := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, strings.ToUpper(fmt.Sprint(preempted.Load())))
	}))
	t.Cleanup(cloud.Close)
	cmd := s.startUntil("connected to the cluster", "twinstep", "worker", "--wasm-only", "--data", "east", "--token", s.joinToken("east"), "--spot", "gcp="+cloud.URL)
	preempted.Store(true)
	defer time.AfterFunc(time.Minute, func() { cmd.Process.Kill() }).Stop()
	s.must(cmd.Wait())
}
