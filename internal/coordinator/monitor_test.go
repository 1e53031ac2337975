package coordinator_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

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
	r := newRig(t, 1)
	r.hire("honest-ada", "")
	r.hire("lying-lou", "lie")
	r.submit("monday", nil, 300, "nx=4 ny=4 seed=1 wind=100")
	r.until("the liar is judged", func() bool { return len(collect(r.Verdicts(r.ctx, ""))) > 0 })
	r.hire("honest-bob", "")
	must(r.Wait(r.ctx, "monday"))

	_, metrics := r.get("/metrics", r.token(pb.Role_ROLE_READER, "prometheus", 0).String())
	for _, want := range []string{
		`jobs_ended_total{outcome="accepted"} 1`, `jobs_left 0`, `verdicts_total{kind="fault"} 1`,
		`workers{standing="convicted"} 1`, `node_leader 1`, `node_ready 1`,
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
}
