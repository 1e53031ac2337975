package show

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAWaitSaysWhatHoldsItUpSoonAndOnlyOnce(t *testing.T) {
	said, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	if err != nil {
		t.Fatal(err)
	}
	defer said.Close()
	defer func(real *os.File) { os.Stderr = real }(os.Stderr)
	os.Stderr = said
	synctest.Test(t, func(t *testing.T) {
		var progress Progress
		began := time.Now()
		for _, waited := range []time.Duration{3 * time.Second, time.Minute} {
			for ; time.Since(began) < waited; time.Sleep(100 * time.Millisecond) {
				progress.Update(&pb.Batch{Name: "stuck", Jobs: 1}, func() *pb.ListWaitsResponse {
					return &pb.ListWaitsResponse{Reasons: map[string]string{"stuck": "no worker is online"}}
				})
			}
			if text, _ := os.ReadFile(said.Name()); strings.Count(string(text), "stuck is waiting: no worker is online.\n") != 1 {
				t.Errorf("after %v it has said:\n%s", waited, text)
			}
		}
	})
}
