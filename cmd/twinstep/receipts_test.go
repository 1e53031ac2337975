package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	"github.com/twinstep/twinstep/internal/storage/receipt"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestVerifyDoesNotPassAnOutputThatIsBeingCheckedAgain(t *testing.T) {
	held, r := claims{outputs: []string{"outputs"}}, new(receipt.Receipt)
	if err := held.doubt(r, nil, receipt.Gaps{}); err != nil {
		t.Fatal(err)
	}
	if r.Recalled = []string{"a"}; held.doubt(r, nil, receipt.Gaps{}) == nil {
		t.Error("it passed")
	}
}

func TestAJobWithANumberDoesNotPassForTheFolderOfTheOthers(t *testing.T) {
	checkJobThatForges(t, "0001/sst")
	checkJobThatForges(t, "members/0001/sst")
}

func checkJobThatForges(t *testing.T, name string) {
	r, dir := &receipt.Receipt{Cover: receipt.Cover{Files: map[string]receipt.Listing{}}}, filepath.Join(t.TempDir(), "2026")
	for _, job := range [][3]string{{"2026", name, "forged"}, {"0001", "sst", "true"}} {
		line := fmt.Sprintf("%x  %s", sha256.Sum256([]byte(job[2])), job[1])
		listing := sha256.Sum256([]byte(line + "\n"))
		result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Files: &pb.Files{Sha256: listing[:]}}
		r.Entries = append(r.Entries, receipt.Entry{Statement: statement.OfResult("mon", job[0], &pb.Spec{Input: content.Of(nil)}, result)})
		r.Files[fmt.Sprintf("%x", listing)] = receipt.Listing{line}
	}
	forged := filepath.Join(dir, name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(forged), 0o777), os.WriteFile(forged, []byte("forged"), 0o666)); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{dir, forged} {
		for allowed, passes := range map[string]bool{"": false, "0001": false, "2026": true} {
			held := claims{outputs: []string{path}, allowed: []string{allowed}}
			matches, err := held.check(r)
			if err == nil {
				err = held.doubt(r, matches, receipt.Gaps{})
			}
			if (err == nil) != passes {
				t.Errorf("%s with --allow %q got %v", path, allowed, err)
			}
		}
	}
}
