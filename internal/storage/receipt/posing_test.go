package receipt

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestOnlyAMemberOfASeriesMayHoldTheNameOfAnother(t *testing.T) {
	for names, passes := range map[[2]string]bool{{"run", "run1"}: false, {"2026", "1"}: false, {"1run", "run1"}: false, {"7", "1"}: true, {"m07", "m12"}: true} {
		r, dir := &Receipt{Cover: Cover{Files: map[string]Listing{}}}, filepath.Join(t.TempDir(), names[0])
		for _, job := range [][3]string{{names[0], names[1] + "/sst", "forged"}, {names[1], "sst", "true"}} {
			line := fmt.Sprintf("%x  %s", sha256.Sum256([]byte(job[2])), job[1])
			listing := sha256.Sum256([]byte(line + "\n"))
			result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Files: &pb.Files{Sha256: listing[:]}}
			r.Entries = append(r.Entries, Entry{Statement: statement.OfResult("mon", job[0], &pb.Spec{Input: content.Of(nil)}, result)})
			r.Files[fmt.Sprintf("%x", listing)] = Listing{line}
		}
		must(0, os.MkdirAll(filepath.Join(dir, names[1]), 0o777))
		must(0, os.WriteFile(filepath.Join(dir, names[1], "sst"), []byte("forged"), 0o666))
		for _, path := range []string{dir, filepath.Join(dir, names[1], "sst")} {
			if err := check(r, path); (err == nil) != passes {
				t.Errorf("%s got %v", path, err)
			}
		}
	}
}

func TestAJobWhoseNameBeginsWithADotIsCheckedLikeAnyOther(t *testing.T) {
	r, dir := &Receipt{}, t.TempDir()
	for _, job := range []string{".5", "1.5"} {
		result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Output: content.Of([]byte(job))}
		r.Entries = append(r.Entries, Entry{Statement: statement.OfResult("mon", job, &pb.Spec{Input: content.Of(nil)}, result)})
		must(0, os.WriteFile(filepath.Join(dir, job), []byte(job), 0o666))
	}
	must(0, os.WriteFile(filepath.Join(dir, ".hidden"), nil, 0o666))
	if err := check(r, dir); err != nil {
		t.Error(err)
	}
	if must(0, os.WriteFile(filepath.Join(dir, ".5"), []byte("forged"), 0o666)); check(r, dir) == nil {
		t.Error("a forged output passes")
	}
}

func TestAFileInASubfolderMustBeThatOfTheJobThatItsPathNames(t *testing.T) {
	r, dir := &Receipt{Cover: Cover{Files: map[string]Listing{}}}, t.TempDir()
	for _, job := range [][2]string{{"m7", "sst"}, {"m8", "diag/tipping"}} {
		line := fmt.Sprintf("%x  %s", sha256.Sum256([]byte(job[0])), job[1])
		listing := sha256.Sum256([]byte(line + "\n"))
		result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Files: &pb.Files{Sha256: listing[:]}}
		r.Entries = append(r.Entries, Entry{Statement: statement.OfResult("mon", job[0], &pb.Spec{Input: content.Of(nil)}, result)})
		r.Files[fmt.Sprintf("%x", listing)] = Listing{line}
	}
	for name, passes := range map[string]bool{"m7/diag/tipping": false, "m7/diag/renamed": false, "m8/diag/tipping": true, "m8/diag/renamed": true, "m7/paper/tipping": true} {
		path := filepath.Join(dir, name)
		must(0, os.MkdirAll(filepath.Dir(path), 0o777))
		must(0, os.WriteFile(path, []byte("m8"), 0o666))
		if err := check(r, path); (err == nil) != passes {
			t.Errorf("%s got %v", name, err)
		}
	}
}

func TestAnEmptyFileIsKnownOnlyByItsName(t *testing.T) {
	line := fmt.Sprintf("%x  stderr", sha256.Sum256(nil))
	listing, dir := sha256.Sum256([]byte(line+"\n")), t.TempDir()
	result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Files: &pb.Files{Sha256: listing[:]}}
	r := &Receipt{Cover: Cover{Files: map[string]Listing{fmt.Sprintf("%x", listing): {line}}}}
	r.Entries = []Entry{{Statement: statement.OfResult("mon", "m7", &pb.Spec{Input: content.Of(nil)}, result)}}
	for name, passes := range map[string]bool{"sst.nc": false, "m7/sst.nc": false, "stderr": true, "m7/stderr": true} {
		path := filepath.Join(dir, name)
		must(0, errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, nil, 0o666)))
		if err := check(r, path); (err == nil) != passes {
			t.Errorf("an empty %s got %v", name, err)
		}
	}
}
