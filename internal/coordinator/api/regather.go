package api

import (
	"bytes"
	"context"
	"path"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The retry of a job that has gathered a wrong output takes the sound ones from the input that it had, since their batch may have been
// dropped. That input does not say whose each file is. So this needs each wrong output to have a place that no other shares.

// places counts the mounts that have each name.
type places map[string]int

func placesOf(mounts []*pb.Mount) places {
	p := places{}
	for _, m := range mounts {
		p[m.Name]++
	}
	return p
}

// over counts the mounts that a name lies in, or is the name of.
func (p places) over(name string) (mounts int) {
	for ; name != "." && name != "/"; name = path.Dir(name) {
		mounts += p[name]
	}
	return mounts + p["."]
}

func (p places) hold(name string) bool { return p.over(name) > 0 }

// standApart reports whether the wrong ones among a job's gathered outputs have their places to themselves.
func standApart(job *ledgerpb.Job, wrong []*pb.Mount) bool {
	gathered := slices.DeleteFunc(slices.Clone(job.Copied), func(c *pb.Mount) bool { return !isGathered(c) })
	all, ofWrong := placesOf(gathered), placesOf(wrong)
	holders := 0
	for _, c := range gathered {
		holders += ofWrong.over(c.Name)
	}
	return holders == len(wrong) && !slices.ContainsFunc(wrong, func(c *pb.Mount) bool { return all.over(c.Name) > 1 })
}

// A swap is an output that is to replace a wrong one in the gathered input that has this root.
type swap struct {
	root   []byte
	output *pb.Mount
}

// regather gives a job new inputs in the place of those that hold wrong outputs.
func (s Lab) regather(ctx context.Context, made gatherings, job *ledgerpb.StagedJob, swaps []swap, copies copies) error {
	for i, old := range job.Spec.Files {
		run := []*pb.Mount{old}
		for _, swap := range swaps {
			if bytes.Equal(swap.root, old.Root) {
				run = append(run, swap.output)
			}
		}
		if len(run) == 1 {
			continue
		}
		input, err := s.gatherOnce(ctx, made, job.Name, run, copies)
		if err != nil {
			return err
		}
		job.Spec.Files[i], input.ChangedNs = input, old.ChangedNs
		for _, c := range job.Copied {
			if isGathered(c) && bytes.Equal(c.Root, old.Root) {
				c.Root = input.Root
			}
		}
	}
	return nil
}
