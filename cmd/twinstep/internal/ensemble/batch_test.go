package ensemble

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/twinstep/twinstep/internal/storage/digests"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestExecKeepsItsCopyOfAnOutputWhoseReplayHasDiffered(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(filepath.Join(dir, "1"), fstest.MapFS{"sst": {Data: []byte("warm")}, "notes": {}}); err != nil {
		t.Fatal(err)
	}
	files := digests.Files{"sst": digestOf("warm")}
	listing, _ := hex.DecodeString(files.Listing())
	e := &execution{memo: &memo{Folders: map[string]savedOutput{"1": {Files: files}}}}
	e.dir = dir
	result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Files: &pb.Files{Sha256: listing}}
	if !e.has(&pb.JobResult{Name: "1", Result: result, Recalled: true, RecallBlocked: true, ReplayDiffered: true}) {
		t.Error("the copy does not count, so it would be moved aside")
	}
}
