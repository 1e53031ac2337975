package client

import (
	"errors"
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestABatchThatHasTakenTheNameAfterARestoreDoesNotPassForTheOneThatWasMeant(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	set := func(submittedMs int64, accepted uint32) {
		nodes[0].mu.Lock()
		defer nodes[0].mu.Unlock()
		nodes[0].batch = &pb.Batch{Id: 1, Name: "mon", SubmittedMs: submittedMs, Jobs: 1, Accepted: accepted}
	}
	set(100, 0)
	var last error
	for _, last = range c.Watch(t.Context(), "mon") {
		set(200, 1)
	}
	if !errors.Is(last, ErrNotFound) {
		t.Errorf("the wait ended with %v", last)
	}

	submit := func() {
		if _, err := c.Submit(t.Context(), "mon", []Job{{Name: "a", Program: "ocean"}}, nil); err != nil {
			t.Fatal(err)
		}
	}
	submit()
	set(300, 1)
	if _, err := c.Wait(t.Context(), "mon"); !errors.Is(err, ErrNotFound) {
		t.Errorf("the wait after a submission ended with %v", err)
	}
	last = nil
	for _, last = range c.Download(t.Context(), "mon", t.TempDir()) {
	}
	if !errors.Is(last, ErrNotFound) {
		t.Errorf("the download ended with %v", last)
	}
	submit()
	if _, err := c.Wait(t.Context(), "mon"); err != nil {
		t.Errorf("after a new submission, the wait ended with %v", err)
	}
}
