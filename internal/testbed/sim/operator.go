package sim

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// This file has all that a simulated operator does. In a night of faults that is only resumeOwners.
// The rest is for scenarios that test the advice of `status`.

var advice = regexp.MustCompile("`twinstep owner add (\\S+) --slots ([01])`")

// followAdvice withdraws owners, or brings them back, where `status` says to.
func (n *Night) followAdvice() {
	for _, reason := range n.waits() {
		if found := advice.FindStringSubmatch(reason); found != nil {
			slots, _ := strconv.Atoi(found[2])
			n.Declare(found[1], slots)
		}
	}
}

var adviceOnSize = regexp.MustCompile("`twinstep owner add (\\S+) --slots N`")

// declareAsAdvised declares the true size of each owner that `status` asks about, and returns those owners.
func (n *Night) declareAsAdvised() (owners []string) {
	for _, reason := range n.waits() {
		if found := adviceOnSize.FindStringSubmatch(reason); found != nil {
			n.Declare(found[1], n.sizes()[found[1]])
			owners = append(owners, found[1])
		}
	}
	return owners
}

func (n *Night) waits() (reasons []string) {
	if s := n.Scheduler(); s != nil {
		return slices.Sorted(maps.Values(s.Waits(n.Store)))
	}
	return nil
}

// resumeOwners is the operator, who soon lets an owner work again after a wrong result
// has suspended it. The owner may be one of the two honest ones, with a cheat in its midst.
// An owner with no cheat must never need that.
func (n *Night) resumeOwners(changes ledger.Changes) {
	for _, id := range changes.Workers {
		owner := n.log.ledger.Owner(n.log.ledger.Worker(id).Owner)
		if owner.Suspended && !n.log.meddled[owner.Name] && !n.hasLiar(owner.Name) {
			n.fail(fmt.Errorf("%s is suspended, and its machines at most drift", owner.Name))
		}
		if n.unattended || owner.WrongResults == n.log.forgiven[owner.Name] {
			continue
		}
		if !n.hasCheat(owner.Name) {
			n.fail(fmt.Errorf("%s is suspended, and has only honest machines", owner.Name))
		}
		n.log.forgiven[owner.Name] = owner.WrongResults
		n.tally["owners suspended for a wrong result"]++
		var resume func()
		resume = func() {
			if !n.Do(&ledgerpb.SetOwner{Name: owner.Name, Suspended: new(false)}) {
				n.After(time.Second, resume)
			}
		}
		n.After(5*time.Second, resume)
	}
}

func (n *Night) hasCheat(owner string) bool {
	return slices.ContainsFunc(n.Fleet, func(w *Worker) bool { return w.Owner == owner && w.Hostile() })
}

// hasLiar is hasCheat without the machines that only drift, which the brief calls honest.
func (n *Night) hasLiar(owner string) bool {
	return slices.ContainsFunc(n.Fleet, func(w *Worker) bool { return w.Owner == owner && w.cheats() })
}
