package client

import (
	"context"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Waits returns, by batch, why each running batch that is held up is so.
func (c *Client) Waits(ctx context.Context) (map[string]string, error) {
	r, err := c.Outlooks(ctx)
	return r.GetReasons(), err
}

// Outlooks is [Client.Waits] that also says how far each running batch is, and how long it has left.
func (c *Client) Outlooks(ctx context.Context) (*pb.ListWaitsResponse, error) {
	return read(ctx, c, (*node).ListWaits, &pb.ListWaitsRequest{})
}

// FindBatches returns one short page of batches, newest first, with their throughput.
func (c *Client) FindBatches(ctx context.Context, request *pb.FindBatchesRequest) (*pb.FindBatchesResponse, error) {
	return read(ctx, c, (*node).FindBatches, request)
}

// FindJobs returns one short page of a batch's jobs, by filter or by name.
func (c *Client) FindJobs(ctx context.Context, request *pb.FindJobsRequest) (*pb.FindJobsResponse, error) {
	return read(ctx, c, (*node).FindJobs, request)
}

// FindVerdicts returns one short page of verdicts, newest first.
func (c *Client) FindVerdicts(ctx context.Context, request *pb.FindVerdictsRequest) (*pb.FindVerdictsResponse, error) {
	return read(ctx, c, (*node).FindVerdicts, request)
}

// FindAlarms returns one short page of alarms.
func (c *Client) FindAlarms(ctx context.Context, request *pb.FindAlarmsRequest) (*pb.FindAlarmsResponse, error) {
	return read(ctx, c, (*node).FindAlarms, request)
}

// Fleet says what the fleet's slots have been doing, and which machines need seeing to.
func (c *Client) Fleet(ctx context.Context) (*pb.GetFleetResponse, error) {
	return read(ctx, c, (*node).GetFleet, &pb.GetFleetRequest{})
}

// Timeline says where a batch's time has gone, while it runs and afterwards.
func (c *Client) Timeline(ctx context.Context, batch string) (*pb.Timeline, error) {
	r, err := read(ctx, c, (*node).GetTimeline, &pb.GetTimelineRequest{Batch: batch})
	return r.GetTimeline(), err
}

// TroubledMachines returns all the machines that were slow in a batch, or whose runs were lost or refuted. [Client.Timeline] has only the worst.
func (c *Client) TroubledMachines(ctx context.Context, batch string) ([]*pb.SlowMachine, []*pb.FailingMachine, error) {
	r, err := read(ctx, c, (*node).GetTimeline, &pb.GetTimelineRequest{Batch: batch, AllMachines: true})
	return r.GetTimeline().GetSlowMachines(), r.GetTimeline().GetFailingMachines(), err
}

// Story is [Client.Leg] for a person to read: it also says what the job waits for, and what bears on the use of its output.
func (c *Client) Story(ctx context.Context, batch, job string, leg uint32) (*pb.GetJobResponse, error) {
	return read(ctx, c, (*node).GetJob, &pb.GetJobRequest{Batch: batch, Job: job, Leg: leg, Explain: true})
}
