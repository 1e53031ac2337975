package coordinator_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// garbling answers as its prover does, but none of its states ever arrives.
type garbling struct{ trace.Prover }

func (g garbling) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, file trace.File) (*pb.Answer, [][]byte, error) {
	answer, states, err := g.Prover.Reply(ctx, job, ask, file)
	for i := range states {
		states[i] = make([]byte, len(states[i]))
	}
	return answer, states, err
}

func TestOneSidesUploadIsEnoughForAVerdict(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		stuck  string
		bucket bool
	}{{"rogue", false}, {"north", false}, {"rogue", true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			var bucket *s3.Config
			if c.bucket {
				backend := s3mem.New()
				must(0, backend.CreateBucket("lab"))
				store := httptest.NewServer(gofakes3.New(backend).Server())
				t.Cleanup(store.Close)
				bucket = &s3.Config{URL: store.URL + "/lab", Region: "here"}
			}
			r := newRig(t, 3, func(cfg *config.Config) { cfg.Bucket = bucket })
			for node, side := range [][2]string{{"north", ""}, {"rogue", "lie:step=12"}} {
				r.hire(side[0], side[1], func(cfg *worker.Config) {
					cfg.Token.Nodes = cfg.Token.Nodes[node : node+1]
					prover := cfg.Prover
					if prover == nil {
						prover = trace.Honest
					}
					if side[0] == c.stuck {
						cfg.Prover = func(p program.Program) trace.Prover { return garbling{prover(p)} }
					}
				})
			}
			r.submit("night", &pb.BatchOptions{BothAtOnce: true}, 30, largeInput(1))
			r.until("there is a verdict", func() bool { return len(collect(r.Verdicts(r.ctx, ""))) > 0 })
			verdicts := collect(r.Verdicts(r.ctx, ""))
			if v := verdicts[0]; len(verdicts) != 1 || v.Owner != "rogue" || v.Ruling.Step != 12 {
				t.Fatalf("the verdicts are %v", verdicts)
			}
			var file bytes.Buffer
			must(0, r.WriteEvidence(r.ctx, &file, verdicts[0].Id))
			must(evidence.Verify(r.ctx, &file, referee.By(ocean.Program{})))
		})
	}
}
