package coordinator_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator"
	"github.com/twinstep/twinstep/internal/coordinator/fleet"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	smallSea = "nx=4 ny=4 seed=1 wind=100"
	largeSea = "nx=64 ny=64 seed=1 wind=100" // its states are blobs
)

// pair returns two puppets that hold the two attempts of one job.
func (r *rig) pair(input string) (victim, cheat *puppet, victims, cheats *pb.Task) {
	r.submit("night", &pb.BatchOptions{BothAtOnce: true}, 200, input)
	victim, cheat = r.puppet("north"), r.puppet("rogue")
	return victim, cheat, victim.awaitTask(), cheat.awaitTask()
}

func TestAWorkerCannotSpeakForItsPartnerOrCopyItsCommitment(t *testing.T) {
	r := newRig(t, 1)
	victim, cheat, victims, cheats := r.pair(smallSea)
	overheard := victim.run(victims)
	relabelled := proto.CloneOf(overheard)
	relabelled.Attempt = cheats.Attempt
	for _, report := range []*pb.Report{
		{Commitments: []*pb.Commitment{overheard}},
		{Commitments: []*pb.Commitment{relabelled}},
		{Commitments: []*pb.Commitment{cheat.lie(victims)}},
		{Failures: []*pb.Failure{{Attempt: victims.Attempt, Error: "forged"}}},
	} {
		must(cheat.say(report))
	}
	r.flush("bystander")
	for _, a := range r.job("night", "j0").Attempts {
		if a.State == ledger.Committed || a.Error != "" {
			t.Errorf("the cheat brought about %v", a)
		}
	}
}

func TestAWorkerLearnsNothingOfItsPartnerAndCannotFrameIt(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1)
	victim, cheat, victims, cheats := r.pair(smallSea)
	honest := victim.run(victims)
	victim.commit(honest)
	waiting := must(cheat.say(&pb.Report{}))
	cheat.commit(cheat.lie(cheats))
	ask := victim.awaitAsk()
	for _, orders := range []*pb.Orders{waiting, cheat.await("it is asked", func(o *pb.Orders) bool { return len(o.Asks) > 0 })} {
		for _, secret := range [][]byte{honest.Root, []byte("north"), []byte("night")} {
			if bytes.Contains(must(proto.Marshal(orders)), secret) {
				t.Errorf("%q is in %v", secret, orders)
			}
		}
	}

	// A bad proof for the victim's root: from the cheat, from the victim's own
	// stream without its signature, and from a thief with its join token.
	frame := func(by, signer *puppet) {
		answer := &pb.Answer{Statement: []byte("no proof")}
		trace.SignAnswer(signer.key, victims, ask, answer)
		must(by.say(&pb.Report{Answers: []*pb.Answer{answer}}))
	}
	frame(cheat, cheat)
	frame(cheat, victim)
	frame(victim, cheat)
	thief := must(r.enrol(victim.token, "north"))
	frame(thief, thief)

	r.hire("south", "") // the victim's key is gone, so this one is the witness
	must(r.Wait(r.ctx, "night"))
	if job := r.job("night", "j0"); !bytes.Equal(job.Result.Root, honest.Root) || len(collect(r.Verdicts(r.ctx, ""))) > 0 {
		t.Errorf("the job ended as %v", job)
	}
}

func TestOneOwnerCannotTakeBothAttempts(t *testing.T) {
	r := newRig(t, 1)
	r.submit("night", nil, 200, smallSea)
	first := r.puppet("rogue")
	task := first.awaitTask()
	first.commit(first.run(task))

	second := must(r.enrol(r.token(pb.Role_ROLE_JOIN, "rogue", 0), "second"))
	second.await("it is tested", func(o *pb.Orders) bool { return len(o.Probes) > 0 })
	second.await("it is admitted", func(o *pb.Orders) bool { return len(o.Probes) == 0 })
	for _, p := range []*puppet{first, second} {
		must(p.say(&pb.Report{Commitments: []*pb.Commitment{p.run(&pb.Task{Attempt: task.Attempt + 1, Spec: task.Spec})}}))
	}
	r.puppet("north").awaitTask()
	if a := r.job("night", "j0").Attempts; len(a) != 2 || a[1].Owner != "north" || a[1].State != ledger.Granted {
		t.Errorf("the attempts are %v", a)
	}
}

func TestAnOversizedReportEndsOnlyItsOwnStream(t *testing.T) {
	r := newRig(t, 1)
	p := r.puppet("rogue")
	for name, report := range map[string]*pb.Report{
		"bytes":           {Failures: []*pb.Failure{{Error: string(make([]byte, coordinator.MaxReportBytes))}}},
		"empty messages":  {Answers: slices.Repeat([]*pb.Answer{{}}, 1_000_000)},
		"nested messages": {Answers: []*pb.Answer{{States: slices.Repeat([]*pb.Content{{}}, coordinator.MaxReportNested)}}},
	} {
		if _, err := p.say(report); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("too many %s got %v", name, err)
		}
		p.dial()
	}
	must(p.say(&pb.Report{Held: slices.Repeat([]*pb.Progress{{}}, 4096), Answers: slices.Repeat([]*pb.Answer{{States: []*pb.Content{{}, {}, {}}}}, 512)}))
}

func TestAWorkerReadsNoOthersBlobsAndUploadsOnlyWhatItIsAsked(t *testing.T) {
	r := newRig(t, 1)
	victim, cheat, victims, cheats := r.pair(largeSea)
	size := int64(cheats.Spec.StateBytes)
	upload := func(p *puppet, fill byte, size int64) (blob.Digest, error) {
		data := bytes.Repeat([]byte{fill}, int(size))
		return sha256.Sum256(data), transfer.Upload(r.ctx, p.web, r.url(), sha256.Sum256(data), size, bytes.NewReader(data))
	}
	refused := func(what string, err error) {
		t.Helper()
		if !errors.Is(err, transfer.ErrRefused) {
			t.Errorf("%s got %v", what, err)
		}
	}
	_, err := upload(cheat, 0, size)
	refused("an upload with no question", err)

	victim.commit(victim.run(victims))
	cheat.commit(cheat.lie(cheats))
	cheat.awaitAsk()
	_, err = upload(cheat, 0, size+1)
	refused("an upload of another size", err)
	for i := range fleet.StatesPerAnswer {
		must(upload(cheat, byte(i), size))
	}
	cheat.dial()
	must(cheat.say(&pb.Report{}))
	_, err = upload(cheat, fleet.StatesPerAnswer, size)
	refused("one upload too many, on a new stream", err)

	state := must(upload(victim, 0xff, size))
	var got bytes.Buffer
	refused("the cheat's download", transfer.Download(r.ctx, cheat.web, r.url(), state, size, &got))
	refused("a join token's download", transfer.Download(r.ctx, r.web(&cheat.token, nil), r.url(), state, size, &got))
	refused("a stranger's download", transfer.Download(r.ctx, r.web(nil, nil), r.url(), state, size, &got))
	must(0, transfer.Download(r.ctx, r.web(&r.admin, nil), r.url(), state, size, &got))
}

func TestAWorkerThatFloodsIsSlowedEvenIfItDialsAgain(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1)
	p := r.puppet("rogue")
	must(p.say(&pb.Report{}))
	// Each costs 17 reports, so these are a second's allowance over the burst.
	flood := &pb.Report{Failures: []*pb.Failure{{Error: string(make([]byte, 1<<20))}}}
	began := time.Now()
	for sent := 0; sent < 60; {
		_, err := p.say(flood)
		if err == nil {
			sent++
		}
		if err != nil || sent%5 == 0 {
			p.dial()
		}
	}
	if took := time.Since(began); took < 900*time.Millisecond {
		t.Errorf("the node took in 60 MiB in %v", took)
	}
}
