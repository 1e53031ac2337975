package promise

import (
	"errors"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/receipt"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
)

var issuer = func() *receipt.Issuer {
	ca, _ := identity.NewCA()
	i, _ := receipt.NewIssuer(ca)
	return i
}()

// link returns the link between two logs, in which each letter is a statement.
func link(earlier, later string) Link {
	checkpoint := func(log string) (signed string, proof []byte) {
		var stored []tlog.Hash
		hashes := tlog.HashReaderFunc(func(indexes []int64) (found []tlog.Hash, _ error) {
			for _, i := range indexes {
				found = append(found, stored[i])
			}
			return found, nil
		})
		for i := range len(log) {
			added, _ := tlog.StoredHashes(int64(i), []byte{log[i]}, hashes)
			stored = append(stored, added...)
		}
		answer, _ := issuer.Checkpoint(int64(len(log)), hashes, int64(len(earlier)))
		return answer.Checkpoint, answer.ConsistencyProofs[0]
	}
	var l Link
	l.Earlier, _ = checkpoint(earlier)
	l.Later, l.Proof = checkpoint(later)
	return l
}

// goodRecord is a batch of two jobs, one with a liar, seen midway and at its end.
func goodRecord(t *testing.T) *Record {
	b := &Batch{
		Name: "night", Confirmed: true, Downloads: map[string]string{},
		Jobs:   []Job{{Name: "a", Input: "nx=4 ny=4 seed=1 wind=100", Steps: 100}, {Name: "b", Input: "nx=4 ny=4 seed=2 wind=100", Steps: 100}},
		Proofs: map[uint64]Proof{1: {Worker: "liar", Kind: wrongStep, Step: 42}},
	}
	var results []Result
	for _, job := range b.Jobs {
		output, err := job.Replay(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		sum := digest(output)
		b.Downloads[job.Name] = sum
		results = append(results, Result{Job: job.Name, Outcome: accepted, SHA256: sum, Owners: "north,south"})
	}
	verdict := Verdict{ID: 1, Job: "b", Attempt: 7, Worker: "liar", Kind: wrongStep, Step: 42, Rounds: 10}
	b.Looks = []Look{{Results: slices.Clone(results[:1])}, {Results: results, Verdicts: []Verdict{verdict}}}
	b.Receipts = map[string]string{"a": results[0].SHA256}
	return &Record{Batches: []*Batch{b}, Checkpoints: []Link{link("a", "abc")}, Confessions: map[string][]cheat.Misdeed{"liar": {{Misdeed: "lie", Attempt: "7", Step: 42}}}}
}

func TestARecordThatKeepsThePromisesPasses(t *testing.T) {
	r := goodRecord(t)
	lost := &Batch{Name: "never-confirmed", Jobs: r.Batches[0].Jobs, Looks: []Look{{Absent: true}}}
	r.Batches = append(r.Batches, lost)
	if err := Check(t.Context(), r); err != nil {
		t.Error(err)
	}
}

func TestColludersExcuseOnlyAWrongOutputThatRestsOnThemAlone(t *testing.T) {
	const wrong = "a wrong digest"
	for _, c := range []struct {
		owners, download string
		passes           bool
	}{
		{"eve,mallory", wrong, true},
		{"eve,mallory", "", true}, // it has an alarm
		{"eve,north", wrong, false},
		{"eve,mallory,north", wrong, false},
		{"eve,eve", wrong, false},
		{"eve", wrong, false},
		{"eve,mallory", "yet another digest", false},
	} {
		r := goodRecord(t)
		r.Colluders = []string{"eve", "mallory"}
		b := r.Batches[0]
		result := &b.Looks[1].Results[1]
		result.Owners, result.SHA256, b.Downloads[result.Job] = c.owners, wrong, c.download
		if c.download == "" {
			delete(b.Downloads, result.Job)
		}
		if err := Check(t.Context(), r); (err == nil) != c.passes {
			t.Errorf("%+v: the check gives %v", c, err)
		}
	}
}

func TestEachKindOfViolationIsCaughtAndPutDownToItsPromise(t *testing.T) {
	// In each case, early is the first look, and last the second.
	type parts struct {
		*Batch
		early, last *Look
		result      *Result // of the job that only the last look has
		verdict     *Verdict
		misdeed     *cheat.Misdeed
		links       *[]Link
	}
	for name, c := range map[string]struct {
		promise int
		spoil   func(parts)
	}{
		"a confirmed batch is gone":       {NeverChanges, func(p parts) { *p.early = Look{Absent: true} }},
		"a batch that was seen is gone":   {NeverChanges, func(p parts) { p.Confirmed, p.Looks = false, append(p.Looks, Look{Absent: true}) }},
		"a result changes":                {NeverChanges, func(p parts) { p.early.Results[0].Owners = "east,west" }},
		"a result is gone for a moment":   {NeverChanges, func(p parts) { p.Looks = slices.Insert(p.Looks, 1, Look{}) }},
		"a verdict is withdrawn":          {NeverChanges, func(p parts) { p.early.Verdicts = []Verdict{{ID: 9}} }},
		"the log is rewritten":            {NeverChanges, func(p parts) { *p.links = append(*p.links, link("abc", "abde")) }},
		"the log shrinks for a moment":    {NeverChanges, func(p parts) { *p.links = append(*p.links, link("abc", "a"), link("a", "abc")) }},
		"an outcome is not logged":        {NeverChanges, func(p parts) { *p.links = []Link{link("", "a")} }},
		"a receipt is for another output": {NeverChanges, func(p parts) { p.Receipts["a"] = p.Downloads["b"] }},
		"a wrong output is accepted":      {NeverWrong, func(p parts) { p.result.SHA256, p.Downloads["b"] = p.Downloads["a"], p.Downloads["a"] }},
		"the wrong bytes are served":      {NeverWrong, func(p parts) { p.Downloads["b"] = p.Downloads["a"] }},
		"an output cannot be had":         {NeverWrong, func(p parts) { delete(p.Downloads, "b") }},
		"one owner vouches twice":         {NeverWrong, func(p parts) { p.result.Owners = "north,north" }},
		"an honest worker is blamed": {NeverUnjust, func(p parts) {
			p.verdict.Worker, p.Proofs[1] = "saint", Proof{Worker: "saint", Kind: wrongStep, Step: 42}
		}},
		"a liar's honest run is blamed":  {NeverUnjust, func(p parts) { p.misdeed.Attempt = "8" }},
		"the wrong step is named":        {NeverUnjust, func(p parts) { p.misdeed.Step = 41 }},
		"slowness is blamed":             {NeverUnjust, func(p parts) { p.misdeed.Misdeed = "slow" }},
		"drift is blamed":                {NeverUnjust, func(p parts) { p.misdeed.Misdeed = "reorder" }},
		"a lie passes for drift":         {NeverUnjust, func(p parts) { p.verdict.Kind = drift }},
		"a verdict has no evidence":      {NeverUnjust, func(p parts) { clear(p.Proofs) }},
		"the evidence proves nothing":    {NeverUnjust, func(p parts) { p.Proofs[1] = Proof{Error: "bad signature"} }},
		"an attempt is judged twice":     {NeverUnjust, func(p parts) { p.last.Verdicts = append(p.last.Verdicts, *p.verdict) }},
		"a job never ends":               {OneOutcome, func(p parts) { p.last.Results = p.last.Results[:1] }},
		"a batch is never looked at":     {OneOutcome, func(p parts) { p.Looks = nil }},
		"a job ends twice":               {OneOutcome, func(p parts) { p.last.Results = append(p.last.Results, *p.result) }},
		"a job comes from nowhere":       {OneOutcome, func(p parts) { p.last.Results = append(p.last.Results, Result{Job: "c", Outcome: accepted}) }},
		"a job is given up":              {OneOutcome, func(p parts) { p.result.Outcome = "unresolved" }},
		"both are wrong, on one verdict": {OneOutcome, func(p parts) { p.result.Outcome = bothWrong }},
		"a dispute drags on":             {FewRounds, func(p parts) { p.verdict.Rounds++ }},
	} {
		t.Run(name, func(t *testing.T) {
			r := goodRecord(t)
			b := r.Batches[0]
			last := &b.Looks[1]
			c.spoil(parts{b, &b.Looks[0], last, &last.Results[1], &last.Verdicts[0], &r.Confessions["liar"][0], &r.Checkpoints})
			violations, _ := errors.AsType[Violations](Check(t.Context(), r))
			if len(violations) == 0 || slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise != c.promise }) {
				t.Errorf("want only promise %d broken, got %+v", c.promise, []Violation(violations))
			}
		})
	}
}
