package trace

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A cheat chooses its root, so it can commit to parts that no run would give. These
// answers fit their roots, and must be refused for their form alone.
func TestMalformedPartsAreABadProofEvenUnderTheirOwnRoot(t *testing.T) {
	spec := laidOut(3, 2, 4).Task.Spec // two stretches of two states
	type parts struct {
		marks, state, firstMarks []byte
		digests                  [][]byte
	}
	// check asks about step 2, on a trace that is made of these parts.
	check := func(p parts) error {
		first, second := Leaf{Last: sha256.Sum256(p.state)}, Leaf{Marks: sha256.Sum256(p.marks)}
		root := subtreeHash(first.hash(), second.hash())
		statement, _ := proto.Marshal(&pb.Statement{Marks: p.marks, Digests: p.digests, Leaves: []*pb.Leaf{
			{MarksDigest: p.firstMarks, LastDigest: first.Last[:]}, {MarksDigest: second.Marks[:], LastDigest: second.Last[:]},
		}})
		answer := &pb.Answer{Statement: statement, States: []*pb.Content{content.Of(p.state)}}
		_, err := Check(spec, &pb.Ask{Root: root[:], Question: question(step, 2, 2)}, answer, [][]byte{p.state})
		return err
	}
	zeros := func(n int) []byte { return make([]byte, n) }
	sound := parts{marks: zeros(16), state: zeros(int(spec.StateBytes)), firstMarks: zeros(32), digests: [][]byte{zeros(32)}}
	if err := check(sound); err != nil {
		t.Fatal(err)
	}
	for what, spoil := range map[string]func(*parts){
		"marks of unequal sizes":           func(p *parts) { p.marks = zeros(17) },
		"marks shorter than a fingerprint": func(p *parts) { p.marks = zeros(6) },
		"too many sums":                    func(p *parts) { p.marks = zeros(2 * (4 + MaxSumsBytes + 1)) },
		"a short state":                    func(p *parts) { p.state = p.state[1:] },
		"a long state":                     func(p *parts) { p.state = zeros(len(p.state) + 1) },
		"a short hash":                     func(p *parts) { p.firstMarks = zeros(31) },
		"a long hash":                      func(p *parts) { p.firstMarks = zeros(33) },
		"a short digest":                   func(p *parts) { p.digests = [][]byte{zeros(31)} },
	} {
		p := sound
		if spoil(&p); !errors.Is(check(p), ErrBadProof) {
			t.Errorf("%s gave %v", what, check(p))
		}
	}
}

func TestDigestsThatWereNotAskedForAreABadProof(t *testing.T) {
	r := newRun(t, laidOut(3, 2, 4))
	_, withDigests, _ := r.reply(t, question(digests, 0, 1))
	if _, err := Check(r.job.Task.Spec, &pb.Ask{Root: r.root, Question: question(marks, 0, 1)}, withDigests, nil); !errors.Is(err, ErrBadProof) {
		t.Errorf("got %v", err)
	}
}

func TestAnAnswerCountsOnlyForTheAttemptOfItsTask(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	task, ask, answer := &pb.Task{Attempt: 1}, &pb.Ask{Attempt: 2}, new(pb.Answer)
	if SignAnswer(key, task, ask, answer); AnswerSigned(public, task, ask, answer) {
		t.Error("it passed for a question to another attempt")
	}
}
