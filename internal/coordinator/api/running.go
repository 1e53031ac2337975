package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// addRunning fills in how far the jobs' running attempts are. It returns the node of each one's worker.
func addRunning(ctx context.Context, leader Leader, jobs ...*pb.Job) (nodes map[uint64]uint32) {
	var granted []uint64
	for _, job := range jobs {
		for _, a := range job.GetAttempts() {
			if a.State == ledger.Granted {
				granted = append(granted, a.Id)
			}
		}
	}
	heard := leader.Running(ctx, granted)
	for _, job := range jobs {
		for _, a := range job.GetAttempts() {
			a.Running, a.Offline = heard.GetRunning()[a.Id], heard.GetOffline()[a.Id]
			if far := cmp.Or(a.Running, a.Offline); far != nil {
				far.Step += job.Leg.GetAfter()
			}
		}
	}
	return heard.GetNodes()
}

// GetPrinted asks only a worker whose run is under way, and of those the latest to get the job. One
// that has committed is never asked. If its root is a lie, it could otherwise wait for the draw, and
// then print something alarming so that the lab cancels the job before an honest checker has finished.
func (s Lab) GetPrinted(ctx context.Context, req *pb.GetPrintedRequest) (*pb.GetPrintedResponse, error) {
	story, err := s.storyOf(ctx, &pb.GetJobRequest{Batch: req.Batch, Job: req.Job})
	if err != nil {
		return nil, err
	}
	nodes := addRunning(ctx, s.Leader, story.Job)
	for _, a := range slices.Backward(story.Job.Attempts) {
		if a.Running != nil {
			return &pb.GetPrintedResponse{Worker: a.Owner + "/" + story.Workers[a.Worker], Printed: s.Leader.Peek(ctx, nodes[a.Id], a.Worker, a.Id)}, nil
		}
	}
	return new(pb.GetPrintedResponse), nil
}
