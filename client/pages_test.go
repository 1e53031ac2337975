package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestListsThatAreFetchedAtOnceComeInOrderAndEndAtTheFirstError(t *testing.T) {
	broken := errors.New("broken")
	for _, failing := range []int{-1, 0, 5, 9} {
		secondBegun := make(chan struct{})
		list := func(_ context.Context, i int) iter.Seq2[[]int, error] {
			return func(yield func([]int, error) bool) {
				if i == 0 {
					<-secondBegun
				} else if i == 1 {
					close(secondBegun)
				}
				if !yield([]int{2 * i}, nil) {
					return
				} else if i == failing {
					yield(nil, broken)
				} else {
					yield([]int{2*i + 1}, nil)
				}
			}
		}
		var got, want []int
		var last error
		for item, err := range each(inTurn(t.Context(), 10, 3, list)) {
			if last = err; err == nil {
				got = append(got, item)
			}
		}
		for i := 0; i < 20 && (failing < 0 || i <= 2*failing); i++ {
			want = append(want, i)
		}
		if !slices.Equal(got, want) || (last == broken) != (failing >= 0) {
			t.Errorf("with an error in list %d, it yields %v and %v", failing, got, last)
		}
	}
}

func TestALargeBatchIsListedInPartsThatLeaveNoJobOut(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	n := nodes[0]
	n.pageSize = 3000
	for _, jobs := range []uint32{4096, 4097, 8192, 8193} {
		n.mu.Lock()
		n.results = slices.Repeat([]*pb.JobResult{{}}, int(jobs))
		n.mu.Unlock()
		var listed uint32
		for job, err := range each(c.resultPagesOf(t.Context(), jobs, &pb.ListResultsRequest{Batch: "b", Unended: true})) {
			if err != nil || job.Index != listed {
				t.Fatalf("in place of job %d of %d it yields {%v} and %v", listed, jobs, job, err)
			}
			listed++
		}
		if listed != jobs {
			t.Errorf("it lists %d of %d jobs", listed, jobs)
		}
	}
}
