package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The reasons for a recall can come and go in any order, and so can its obstacles. This
// mixes them at random, on one true result and one wrong one, and then lets all be mended.
func TestRecallsEndRightWhateverOrderThingsHappenIn(t *testing.T) {
	long.Test(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newMuddle(t, seed)
			for range 60 {
				m.move()
			}
			m.mend()
		})
	}
}

type muddle struct {
	*yard
	rand    *rand.Rand
	workers []*ledger.Worker
	// What the scheduler knows: each job's needs, as of the last entry that named the job.
	told map[ledger.JobID]Need
}

var muddled = []ledger.JobID{{Batch: 1}, {Batch: 2}}

func newMuddle(t *testing.T, seed uint64) *muddle {
	m := &muddle{yard: newYard(t), rand: rand.New(rand.NewPCG(seed, 0)), told: map[ledger.JobID]Need{}}
	for _, owner := range []string{"north", "south", "east", "west", game.Referee} {
		m.workers = append(m.workers, m.join(owner, "w", truthful))
	}
	m.workers = append(m.workers, m.join("bonnie", "b", colluder), m.join("clyde", "c", colluder), m.join("rogue", "r", Player{Kind: Mute, Step: 300}))
	for _, pair := range [][]*ledger.Worker{m.workers[0:2], m.workers[5:7]} {
		m.jobs++
		spec := Spec([]Nature{Lasting, Forgetful}[seed%2], uint16(m.jobs), 400)
		spec.Files = []*pb.Mount{{Pack: blobNamed("forcing")}}
		m.do(Stage(fmt.Sprint("batch", m.jobs), nil, spec))
		m.again(m.jobs, pair...)
	}
	restart := m.Applied
	m.Applied = func(e ledger.Entry, changes ledger.Changes) {
		restart(e, changes)
		for _, job := range changes.Jobs {
			m.told[ledger.IDOf(job)] = m.Needs(job)
		}
		m.check()
	}
	return m
}

func (m *muddle) check() {
	for _, id := range muddled {
		job, listed := m.job(id.Batch), length(ledger.ReadPendingRecalls(m.Store, id.Batch)) == 1
		switch pending := game.Recalled(job) || job.Recall == pb.Recall_RECALL_BLOCKED; {
		case pending != listed || pending != game.InQuestion(job):
			m.t.Fatalf("its state, its reasons and the index disagree: %v", job)
		case m.told[id] != m.Needs(job):
			m.t.Fatalf("it needs %+v, and the scheduler thinks %+v: %s", m.Needs(job), m.told[id], Describe(job))
		case id.Batch == 1 && job.Alarm:
			m.t.Fatalf("the true result has an alarm: %s", Describe(job))
		}
	}
}

func (m *muddle) move() {
	id, w := muddled[m.rand.IntN(2)], m.workers[m.rand.IntN(len(m.workers))]
	switch n := m.rand.IntN(24); {
	case n < 2:
		m.audit(id.Batch)
	case n < 3:
		m.do(&ledgerpb.Stop{Batch: id.Batch, Recalls: true})
	case n < 4:
		m.do(&ledgerpb.Drop{Batch: id.Batch})
	case n < 6:
		m.do(&ledgerpb.SetLost{Digest: blobNamed("forcing").Sha256, Lost: m.rand.IntN(3) == 0})
	case n < 8:
		m.measure(w, pb.Action_ACTION_DRAIN)
	case n < 9:
		m.measure(w, pb.Action_ACTION_REINSTATE)
	case n < 10 && !m.Parked(m.job(1).Spec) && m.MayWork(m.workers[5]) && m.MayWork(m.workers[2]):
		m.play(Lasting, m.workers[5], m.workers[2]) // Bonnie is caught
	case n < 16:
		m.Do(m.Grant(id, w.Id))
	default:
		m.advance(id, m.rand.IntN(5) == 0)
	}
}

// advance has one attempt of a job take its next step, or time out. It reports whether any could.
func (m *muddle) advance(id ledger.JobID, timeOut bool) bool {
	attempts := m.Job(id).GetAttempts()
	for _, i := range m.rand.Perm(len(attempts)) {
		switch h := (ledger.Held{Attempt: attempts[i], Job: m.Job(id)}); {
		case h.State == ledger.Granted && timeOut:
			m.do(TimeOut(h.Id))
		case h.State == ledger.Granted:
			m.Do(m.Run(h))
		case h.Ask() != nil && timeOut:
			m.do(&ledgerpb.Silence{Attempt: h.Id, Serial: h.Serial})
		case h.Ask() != nil:
			m.Do(m.Answer(h))
		default:
			continue
		}
		return true
	}
	return false
}

// mend takes every obstacle away, audits both jobs, and lets the honest workers finish.
func (m *muddle) mend() {
	m.do(&ledgerpb.SetLost{Digest: blobNamed("forcing").Sha256})
	for _, w := range m.workers[:5] {
		m.measure(w, pb.Action_ACTION_REINSTATE)
	}
	for _, audit := range []bool{false, true} {
		for _, id := range muddled {
			if audit {
				m.audit(id.Batch)
			}
			for steps := 0; m.Job(id) != nil; steps++ {
				if steps > 500 {
					m.t.Fatalf("it never ends, and needs %+v: %s", m.Needs(m.Job(id)), Describe(m.Job(id)))
				}
				if w := m.workers[steps%5]; !m.advance(id, false) && w.Trusted == m.Needs(m.Job(id)).Replay {
					m.Do(m.Grant(id, w.Id))
				}
			}
		}
	}
	wrong := m.job(2)
	_, output := Replay(wrong.Spec)
	if right := bytes.Equal(content.Of(output).Sha256, wrong.Result.Output.Sha256); wrong.Recall != pb.Recall_RECALL_REFUTED || !right && !wrong.Alarm {
		m.t.Errorf("the wrong result is %s", Describe(wrong))
	}
	if m.job(1).Recall != pb.Recall_RECALL_CONFIRMED {
		m.t.Errorf("the true result is %s", Describe(m.job(1)))
	}
}
