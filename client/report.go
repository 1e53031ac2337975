package client

import (
	"context"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Report returns the facts that bear on whether a batch can be trusted.
func (c *Client) Report(ctx context.Context, batch string) (*pb.BatchReport, error) {
	r, err := read(ctx, c, (*node).GetReport, &pb.GetReportRequest{Batch: batch})
	return r.GetReport(), err
}

// Accounts returns what each worker earned in a period, by lab and program. The period
// includes since and not until. A zero time leaves that end open.
func (c *Client) Accounts(ctx context.Context, since, until time.Time) ([]*pb.Account, error) {
	unixMs := func(t time.Time) int64 { return max(t.UnixMilli(), 0) }
	var all []*pb.Account
	for account, err := range each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.Account, []byte, error) {
		r, err := read(ctx, c, (*node).ListAccounts, &pb.ListAccountsRequest{SinceMs: unixMs(since), UntilMs: unixMs(until), Page: page})
		return r.GetAccounts(), r.GetNextPage(), err
	})) {
		if err != nil {
			return nil, err
		}
		all = append(all, account)
	}
	return MergeAccounts(all), nil
}

// MergeAccounts adds together the accounts that are for the same owner, worker, lab and program.
func MergeAccounts(accounts []*pb.Account) (merged []*pb.Account) {
	sums := map[[4]string]*pb.Account{}
	add := func(sum, w *pb.Work) {
		sum.Jobs, sum.Steps, sum.Units = sum.Jobs+w.GetJobs(), sum.Steps+w.GetSteps(), sum.Units+w.GetUnits()
	}
	for _, a := range accounts {
		key := [4]string{a.Owner, a.Worker, a.Lab, string(a.Program)}
		if sums[key] == nil {
			sums[key] = &pb.Account{Owner: a.Owner, Worker: a.Worker, Lab: a.Lab, Program: a.Program, Confirmed: &pb.Work{}, Reversed: &pb.Work{}}
			merged = append(merged, sums[key])
		}
		add(sums[key].Confirmed, a.Confirmed)
		add(sums[key].Reversed, a.Reversed)
	}
	return merged
}
