package drill

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/promise"
)

// failing is a scenario that fails once it has a batch on record.
type failing struct{ error }

func (f failing) play(_ context.Context, r *rehearsal) error {
	r.witness.Record().Batches = []*promise.Batch{{Name: "monday"}}
	return f.error
}

func TestADrillThatFailsLeavesItsRecordAndNothingElse(t *testing.T) {
	dir, broken := t.TempDir(), errors.New("a promise is broken")
	t.Setenv("TMPDIR", dir)
	t.Setenv("TMP", dir) // for Windows
	if err := (Stage{Say: t.Logf}).Play(t.Context(), failing{broken}); !errors.Is(err, broken) {
		t.Fatalf("the drill ended with %v", err)
	}
	left, _ := filepath.Glob(filepath.Join(dir, "*"))
	if len(left) != 1 {
		t.Fatalf("it left %v", left)
	}
	if record, err := os.ReadFile(left[0]); !strings.Contains(string(record), `"monday"`) {
		t.Errorf("the record is %q: %v", record, err)
	}
}
