package coordinator_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// get asks as curl would, with a whole token or none.
func (r *rig) get(path, token string) (status int, body string) {
	request := must(http.NewRequestWithContext(r.ctx, http.MethodGet, r.url()+path, nil))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := r.web(nil, nil).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func TestMetricsTellOfACheatAndNameNobody(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1)
	r.hire("honest-ada", "")
	r.hire("lying-lou", "lie")
	r.submit("monday", nil, 300, "nx=4 ny=4 seed=1 wind=100")
	r.until("the liar is judged", func() bool { return len(collect(r.Verdicts(r.ctx, ""))) > 0 })
	r.hire("honest-bob", "")
	must(r.Wait(r.ctx, "monday"))
	r.until("it is ready", func() bool { status, _ := r.get("/readyz", ""); return status == http.StatusOK })

	_, metrics := r.get("/metrics", r.token(pb.Role_ROLE_READER, "prometheus", 0).String())
	for _, want := range []string{
		`jobs_ended_total{outcome="accepted"} 1`, `jobs_left 0`, `verdicts_total{kind="fault"} 1`,
		`workers{standing="barred"} 1`, `node_leader 1`, `node_ready 1`,
	} {
		if !strings.Contains(metrics, "\ntwinstep_"+want+"\n") {
			t.Errorf("no %s in:\n%s", want, metrics)
		}
	}
	if name := regexp.MustCompile(`honest|lying|monday`).FindString(metrics); name != "" {
		t.Errorf("the metrics name %q", name)
	}
	for _, name := range regexp.MustCompile(`twinstep_\w+`).FindAllString(string(must(os.ReadFile("../../deploy/prometheus/alerts.yml"))), -1) {
		if !regexp.MustCompile(fmt.Sprintf(`\n%s[ {]`, name)).MatchString(metrics) {
			t.Errorf("an alert watches %s, which the node does not export", name)
		}
	}
	for _, token := range []string{"", r.token(pb.Role_ROLE_JOIN, "owner", 0).String()} {
		if status, body := r.get("/metrics", token); status != http.StatusUnauthorized {
			t.Errorf("without a reader's token: %d %.100s", status, body)
		}
	}
	for role, allowed := range map[pb.Role]bool{pb.Role_ROLE_OPERATOR: true, pb.Role_ROLE_SUBMITTER: false, pb.Role_ROLE_JOIN: false} {
		if status, _ := r.get("/debug/pprof/heap", r.token(role, "owner", 0).String()); (status == http.StatusOK) != allowed {
			t.Errorf("a profile for %v: %d", role, status)
		}
	}
}

func TestANodeThatWaitsForOthersIsLiveButNotReady(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	r := &rig{t: t, ctx: ctx, dir: t.TempDir()}
	t.Cleanup(func() { cancel(); r.running.Wait() })
	must(0, config.Init(r.dir, must(local.FreeAddresses(3))))
	r.admin = must(identity.ParseToken(string(must(os.ReadFile(filepath.Join(r.dir, "admin.token"))))))
	start := func(node string) {
		cfg := must(config.Load(filepath.Join(r.dir, node+".conf")))
		r.running.Go(func() { coordinator.Run(ctx, cfg, filepath.Join(r.dir, node), slog.New(slog.DiscardHandler)) })
	}

	start("node-1")
	r.until("it is live", func() bool { status, _ := r.get("/livez", ""); return status == http.StatusOK })
	if status, why := r.get("/readyz", ""); status != http.StatusServiceUnavailable {
		t.Errorf("alone, it says %d %s", status, why)
	}
	if _, metrics := r.get("/metrics", r.admin.String()); !strings.Contains(metrics, "\ntwinstep_node_ready 0\n") {
		t.Errorf("alone, its metrics are:\n%s", metrics)
	}
	// An empty disk has not heard that the first token was revoked.
	if status, _ := r.get("/debug/pprof/heap", r.admin.String()); status != http.StatusServiceUnavailable {
		t.Errorf("alone, it answers a request for a profile with %d", status)
	}
	start("node-2")
	start("node-3")
	r.until("it is ready", func() bool { status, _ := r.get("/readyz", ""); return status == http.StatusOK })
}
