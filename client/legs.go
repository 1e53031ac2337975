package client

import (
	"context"
	"fmt"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Leg is [Client.Job] for one leg of a job that runs in legs. They count from 1, and 0 is the latest.
func (c *Client) Leg(ctx context.Context, batch, job string, leg uint32) (*pb.GetJobResponse, error) {
	return read(ctx, c, (*node).GetJob, &pb.GetJobRequest{Batch: batch, Job: job, Leg: leg})
}

// A leg's output has the job's whole memory too. One that is larger than this is not fetched just for its log.
const maxLegBytesForLog = 256 << 20

// LogSoFar returns what a job that is running in legs had printed by the end of its last accepted one. It returns nil for any other job.
func (c *Client) LogSoFar(ctx context.Context, batch, name string) (*Log, error) {
	story, err := c.Job(ctx, batch, name)
	if err != nil || len(story.EarlierLegs) == 0 || story.Job.Result.GetFiles() != nil || story.Job.Alarm {
		return nil, err
	}
	last := story.EarlierLegs[len(story.EarlierLegs)-1]
	switch {
	case last.Result.Files == nil:
		return nil, nil
	case last.Result.Output.Size > maxLegBytesForLog:
		return &Log{InLegs: true, Origin: "What it printed in its earlier legs is among the files that `twinstep job --out` saves."}, nil
	}
	log, err := c.verifiedLog(ctx, batch, name, last.Leg.Number)
	log.Origin, log.Final, log.InLegs = fmt.Sprintf("This is from its accepted legs, up to leg %d.", last.Leg.Number), false, true
	return log, err
}
