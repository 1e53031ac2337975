package saved

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

func TestTheLastWholeLineAboutANameCounts(t *testing.T) {
	dir := t.TempDir()
	a, b := Output{Name: "a", Batch: "mon", Files: digests.Files{}}, Output{Name: "b", Batch: "tue"}
	torn := os.WriteFile(filepath.Join(dir, workspace.RecordName), []byte(`{"name":"c","ba`), 0o666)
	if err := errors.Join(torn, Add(dir, a, Output{Name: "b", Batch: "mon"}), Add(dir, b), Tidy(dir)); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(dir); err != nil || !reflect.DeepEqual(got, map[string]Output{"a": a, "b": b}) {
		t.Errorf("got %v and %v", got, err)
	}
}
