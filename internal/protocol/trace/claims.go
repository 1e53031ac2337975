package trace

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/format"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// MaxClaimsBytes holds the claims of about 60,000 steps. Those of a longer run stop there.
const MaxClaimsBytes = 256 << 10

// Claims are the marks and digests under some consecutive sections of an executable's outline. They come with its
// commitment, so that a wrong step can be named with no answer from its worker. See journal/silent-liars.md.
//
// They begin with the number of the first section, in two bytes, and the size of a step's sums, in one. Then come the
// leaves of the section before, whose last digest says where the first begins. Then come the marks and the last digest of each stretch.
type Claims []byte

const claimsHeaderBytes = 3

// ReadCommitment returns the unsigned commitment to a finished trace file with this root.
func ReadCommitment(task *pb.Task, traceFile File, root []byte) (*pb.Commitment, error) {
	outline, err := ReadOutline(task.Spec, traceFile, root)
	if err != nil {
		return nil, err
	}
	c := &pb.Commitment{Attempt: task.Attempt, Root: root, Outline: outline, Failure: ReadFailure(task.Spec, traceFile)}
	g, _ := LayoutOf(task.Spec)
	if !g.chunked {
		return c, nil
	}
	r, err := newReader(g, traceFile)
	if err != nil {
		return nil, err
	}
	if owed := g.claimsOwed(task, outline, r.sumsBytes); len(owed.sections) > 0 {
		c.Claims = owed.read(r)
	}
	if r.err == nil && !CommitmentFits(task, c) {
		return nil, errors.New("the trace file's marks do not fit its root")
	}
	return c, r.err
}

// CommitmentFits reports whether c has the outline of its root, and all the claims that its task calls for.
// A root must not count without them, or its worker could wait to see who checks it.
func CommitmentFits(task *pb.Task, c *pb.Commitment) bool {
	if !Outline(c.Outline).Fits(task.Spec, c.Root) {
		return false
	}
	g, _ := LayoutOf(task.Spec)
	if len(c.Claims) == 0 {
		return len(g.claimsOwed(task, c.Outline, 0).sections) == 0
	}
	given, ok := g.shapeOfClaims(c)
	owed := g.claimsOwed(task, c.Outline, given.sumsBytes)
	return ok && given.first == owed.first && len(given.sections) == len(owed.sections)
}

// A claimsShape says what some claims are about.
type claimsShape struct {
	Layout
	first, sumsBytes int
	before           []Span // the section before the first, if there is one
	sections         []Span
}

// claimsFrom returns the shape of claims that go on from a section, as far as an outline does and so many bytes allow.
func (g Layout) claimsFrom(first int, o Outline, sumsBytes, atMost int) (sh claimsShape, sizeBytes int) {
	all := g.sections()
	hashes, _, _ := o.split(g, all)
	given := min(Prefix(hashes).Sections(), len(all))
	if first >= given || sumsBytes > MaxSumsBytes {
		return claimsShape{}, 0
	}
	sh = claimsShape{Layout: g, first: first, sumsBytes: sumsBytes, before: all[max(first, 1)-1 : first]}
	sizeBytes = claimsHeaderBytes + sh.beforeBytes()
	for _, section := range all[first:given] {
		if sizeBytes+sh.bytesOf(section) > atMost {
			break
		}
		sh.sections, sizeBytes = append(sh.sections, section), sizeBytes+sh.bytesOf(section)
	}
	return sh, sizeBytes
}

// claimsOwed leaves out the sections that a leaver has signed too, which its heir need not have taken.
// A finish is never blamed, and owes none.
func (g Layout) claimsOwed(task *pb.Task, o Outline, sumsBytes int) claimsShape {
	if !g.chunked || task.Finish != nil {
		return claimsShape{}
	}
	sh, _ := g.claimsFrom(o.Shared(Outline(Origin(task))), o, sumsBytes, MaxClaimsBytes)
	return sh
}

func (sh claimsShape) beforeBytes() (n int) {
	for _, section := range sh.before {
		n += int(section.Len()) * leafBytes
	}
	return n
}

func (sh claimsShape) bytesOf(leaves Span) int {
	return int(sh.statesOf(leaves).Len())*(sh.fingerprintBytes+sh.sumsBytes) + int(leaves.Len())*sha256.Size
}

func claimsHeader(first, sumsBytes int) Claims {
	return append(binary.BigEndian.AppendUint16(nil, uint16(first)), byte(sumsBytes))
}

func (sh claimsShape) read(r *reader) Claims {
	claims := claimsHeader(sh.first, sh.sumsBytes)
	for i, section := range slices.Concat(sh.before, sh.sections) {
		for stretch := section.First; stretch <= section.Last; stretch++ {
			if marks, leaf := r.stretch(stretch); i < len(sh.before) {
				claims = leaf.appendTo(claims)
			} else {
				claims = append(append(claims, marks.data...), leaf.Last[:]...)
			}
		}
	}
	return claims
}

// shapeOfClaims returns false unless every byte of a commitment's claims is under its outline.
func (g Layout) shapeOfClaims(c *pb.Commitment) (claimsShape, bool) {
	if !g.chunked || len(c.Claims) < claimsHeaderBytes || len(c.Claims) > MaxClaimsBytes {
		return claimsShape{}, false
	}
	sh, sizeBytes := g.claimsFrom(int(binary.BigEndian.Uint16(c.Claims)), c.Outline, int(c.Claims[2]), len(c.Claims))
	if sizeBytes != len(c.Claims) || len(sh.sections) == 0 {
		return claimsShape{}, false
	}
	gives := func(leaves []byte, section int) bool {
		var tree frontier
		for leaf := range slices.Chunk(leaves, leafBytes) {
			tree.add(parseLeaf(leaf).hash(), nil)
		}
		return tree.root() == Hash(Outline(c.Outline).Section(section))
	}
	for i, claim := range sh.split(c.Claims) {
		if i == 0 && sh.first > 0 && !gives(claim.earlier, sh.first-1) || !gives(claim.leaves, sh.first+i) {
			return claimsShape{}, false
		}
	}
	return sh, true
}

// A Claim is what a root says of one section.
type Claim struct {
	// Marks has those of each stretch.
	Marks []Marks

	header, earlier, leaves, data []byte
}

func (sh claimsShape) split(claims Claims) (all []Claim) {
	in := bytes.NewBuffer(claims[claimsHeaderBytes:])
	earlier := in.Next(sh.beforeBytes())
	for i, section := range sh.sections {
		c := Claim{header: claimsHeader(sh.first+i, sh.sumsBytes), earlier: earlier, data: in.Bytes()[:sh.bytesOf(section)]}
		for stretch := section.First; stretch <= section.Last; stretch++ {
			marks, _ := sh.parseMarks(stretch, in.Next(sh.bytesOf(Span{stretch, stretch})-sha256.Size))
			c.Marks, c.leaves = append(c.Marks, marks), Leaf{sha256.Sum256(marks.data), Hash(in.Next(sha256.Size))}.appendTo(c.leaves)
		}
		all, earlier = append(all, c), c.leaves
	}
	return all
}

// ClaimAbout returns what a commitment says of a section, or false unless it proves that against its root.
func ClaimAbout(spec *pb.Spec, c *pb.Commitment, states Span) (Claim, bool) {
	if !Outline(c.GetOutline()).Fits(spec, c.GetRoot()) {
		return Claim{}, false
	}
	g, _ := LayoutOf(spec)
	sh, _ := g.shapeOfClaims(c)
	i := slices.IndexFunc(sh.sections, func(leaves Span) bool { return g.statesOf(leaves) == states })
	if i < 0 {
		return Claim{}, false
	}
	return sh.split(c.Claims)[i], true
}

// StandsOn reports whether the root has these as the states before the section: one, or none before the first section.
func (c Claim) StandsOn(states [][]byte) bool {
	if len(c.earlier) == 0 {
		return len(states) == 0
	}
	return len(states) == 1 && sha256.Sum256(states[0]) == Hash(c.earlier[len(c.earlier)-sha256.Size:])
}

// Alone returns the claims that have only this section.
func (c Claim) Alone() Claims { return slices.Concat(c.header, c.earlier, c.data) }

// LastDigest returns that of the state which ends the section's stretch i.
func (c Claim) LastDigest(i int) Hash { return parseLeaf(c.leaves[i*leafBytes:]).Last }

// EvidenceInAbsence returns the part of the evidence on a section that the commitment's signature covers, or nil if it makes
// no claim about that. There is no signed answer, but only the state before the section.
func EvidenceInAbsence(task *pb.Task, c *pb.Commitment, states Span, before []*pb.Content) *pb.Evidence {
	claim, ok := ClaimAbout(task.GetSpec(), c, states)
	if !ok || task.Finish != nil {
		return nil
	}
	q := &pb.Question{Kind: pb.QuestionKind_QUESTION_KIND_SECTION, FirstState: states.First, LastState: states.Last}
	return &pb.Evidence{
		Task: task, Ask: &pb.Ask{Attempt: task.Attempt, Root: c.Root, Question: q}, Answer: &pb.Answer{States: before},
		Commitment: &pb.Commitment{Attempt: task.Attempt, Root: c.Root, Signature: c.Signature, Outline: c.Outline, Claims: claim.Alone()},
	}
}

// EvidenceSignedUnder reports whether the holder of key signed the answer in some evidence or, in its absence, the commitment.
func EvidenceSignedUnder(version format.Numbers, key ed25519.PublicKey, e *pb.Evidence) bool {
	if e.Commitment == nil {
		return AnswerSignedUnder(version, key, e.Task, e.Ask, e.Answer)
	}
	q := e.GetAsk().GetQuestion()
	signed := EvidenceInAbsence(e.Task, e.Commitment, Span{q.GetFirstState(), q.GetLastState()}, e.GetAnswer().GetStates())
	return CommitmentSignedUnder(version, key, e.Task, e.Commitment) &&
		proto.Equal(signed, &pb.Evidence{Task: e.Task, Ask: e.Ask, Answer: e.Answer, Commitment: e.Commitment})
}
