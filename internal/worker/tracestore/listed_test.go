package tracestore

import (
	"os"
	"testing"
	"testing/synctest"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestOnlyAFileThatIsNewOwesASyncOfTheDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // so that no spare grows old
		dir := t.TempDir()
		s, _ := Open(dir)
		defer s.Close()
		owes := func() bool {
			f, err := s.Blank()
			if err != nil {
				t.Fatal(err)
			}
			owed := !f.listed
			trace, err := f.Seal(new(pb.Task), new(pb.Commitment))
			if err != nil {
				t.Fatal(err)
			}
			s.Free(trace)
			return owed
		}
		if !owes() {
			t.Error("the first file does not")
		}
		if owes() {
			t.Error("a file that is written over does")
		}
		if err := os.RemoveAll(dir); err != nil {
			t.Fatal(err)
		}
		if !owes() {
			t.Error("a file that was deleted and made again does not")
		}
	})
}
