package format_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/storage/backup"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	"github.com/twinstep/twinstep/internal/storage/receipt"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/testbed/logbook"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Saves writing the expected digests by hand. It is off because the test would then accept any change; turn it on after one that you
// meant. The gain was not measured. See journal/format-versions.md.
var record = flag.Bool("record", false, "record the samples of the versions that have not been released")

// testdata has a file for each version of each format, with the digest of a sample of it.
func TestNoReleasedFormatChanges(t *testing.T) {
	number := func(of func(format.Numbers) int) func(format.Numbers) string {
		return func(n format.Numbers) string { return fmt.Sprint(of(n)) }
	}
	for _, c := range []struct {
		name    string
		version func(format.Numbers) string
		sample  func(io.Writer)
	}{
		{"tree", number(func(n format.Numbers) int { return n.Tree }), sampleTree},
		{"commitment", number(func(n format.Numbers) int { return n.Commitment }), sampleCommitment},
		{"jail", format.Jail.In, sampleJail},
		{"evidence", format.Evidence.In, sampleEvidence},
		{"receipt", format.Receipt.In, sampleReceipt},
		{"data", format.Data.In, sampleBackup},
		{"records", format.Data.In, sampleRecords},
	} {
		digest, version := sha256.New(), c.version(format.Current)
		c.sample(digest)
		file, line := "testdata/"+c.name+"-"+version, fmt.Sprintf("%.8x\n", digest.Sum(nil))
		released := slices.ContainsFunc(format.Releases, func(n format.Numbers) bool { return c.version(n) == version })
		if c.name == "records" { // these may grow with the state version alone
			file += fmt.Sprint("-", ledger.StateVersion)
			released = released && ledger.StateVersion <= releasedStateVersion
		}
		switch recorded, _ := os.ReadFile(file); {
		case string(recorded) == line:
		case released:
			t.Errorf("version %s of the %s has been released, and has changed. Undo that, or raise its number as docs/internals/formats.md says.", version, c.name)
		case *record:
			must(0, os.WriteFile(file, []byte(line), 0o666))
		default:
			t.Errorf("version %s of the %s has changed. It has not been released, so if you meant that, run this test with -record.", version, c.name)
		}
	}
}

// releasedStateVersion is the ledger.StateVersion of the latest release.
const releasedStateVersion = 23

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var workerKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func oceanJob() trace.Job {
	input := []byte("nx=64 ny=64 seed=7 wind=100") // its states are blobs
	size := must(ocean.Program{}.StateSize(input))
	spec := &pb.Spec{Program: []byte("ocean"), Input: content.Of(input), Steps: 300, StateBytes: uint64(size)}
	return trace.Job{Task: &pb.Task{Attempt: 1, Spec: spec}, Input: input}
}

// logbookJob has files. Its forcing is enough for so many steps, and then it fails.
func logbookJob(forcedSteps int) trace.Job {
	forcing := must(spool.InputOfBytes(bytes.Repeat([]byte("wind"), forcedSteps*logbook.ForcingBytes/4)))
	packed := must(io.ReadAll(io.NewSectionReader(forcing, 0, int64(forcing.Content.Size))))
	spec := &pb.Spec{
		Program: []byte("logbook"), Input: content.Of(nil), Steps: 100, StateBytes: uint64(must(logbook.Program{}.StateSize(nil))),
		Args: []string{"2", "3", "100"}, Files: []*pb.Mount{forcing.Mount("forcing")}, Bundle: &pb.Bundle{MemoryBytes: 1 << 20, DiskBytes: 1 << 30},
	}
	return trace.Job{Task: &pb.Task{Attempt: 1, Spec: spec}, Disk: pack.MemoryDisk{string(forcing.Content.Sha256): packed}}
}

// play runs a job, and answers the first question of a dispute, and that for the output.
// A signature covers all that it signs, so the signatures are a sample of all of it.
func play(p program.Program, job trace.Job) (signatures []byte, last *pb.Evidence, states [][]byte) {
	ctx, prover, traceFile := context.Background(), trace.Honest(p), new(trace.MemoryFile)
	c := &pb.Commitment{Root: must(prover.Run(ctx, job, traceFile, func(uint64) {}))}
	trace.SignCommitment(workerKey, job.Task, c)
	signatures = slices.Concat(c.Signature, must(trace.ReadOutline(job.Task.Spec, traceFile, c.Root)))
	for _, q := range []*pb.Question{referee.Opening(job.Task.Spec, nil, nil), referee.Delivery(job.Task.Spec, job.Task.Spec.Steps, true, 1)} {
		last = &pb.Evidence{Task: job.Task, Ask: &pb.Ask{Attempt: 1, Serial: 1, Root: c.Root, Question: q}}
		var err error
		last.Answer, states, err = prover.Reply(ctx, job, last.Ask, traceFile)
		trace.SignAnswer(workerKey, job.Task, last.Ask, must(last.Answer, err))
		signatures = append(signatures, last.Answer.Signature...)
	}
	return signatures, last, states
}

// sampleTree leaves out the signatures, which belong to the commitment.
func sampleTree(w io.Writer) {
	_, last, _ := play(ocean.Program{}, oceanJob())
	w.Write(slices.Concat(last.Ask.Root, last.Answer.Statement))
}

func sampleCommitment(w io.Writer) {
	sample := func(p program.Program, job trace.Job) {
		signatures, _, _ := play(p, job)
		w.Write(signatures)
	}
	sample(ocean.Program{}, oceanJob())
	sample(logbook.Program{}, logbookJob(100))
	sample(logbook.Program{}, logbookJob(50))
}

func sampleJail(w io.Writer) {
	// Not every machine has the jail, so this takes the digest of its golden trace from the source.
	fromSource(w, "../../sandbox/jail/whole/golden.go", `goldenDigest = (".*")`)
	// That trace is short. The corpus has automatic steps, threads and libraries, and its test holds the jail to these roots.
	w.Write(must(os.ReadFile("../../sandbox/jail/whole/testdata/corpus/roots.txt")))
}

func sampleEvidence(w io.Writer) {
	_, e, states := play(ocean.Program{}, oceanJob())
	ca, disk := must(identity.NewCA()), pack.MemoryDisk{}
	e.WorkerCertificate = must(ca.CertifyWorker("north", "laptop", workerKey.Public().(ed25519.PublicKey)))
	for _, state := range states {
		disk[string(content.Of(state).Sha256)] = state
	}
	var file bytes.Buffer
	must(0, evidence.Write(&file, e, ca.Certificate(), disk))
	outlineOf(w, file.Bytes())
	schemaOf(w, e)
}

func sampleReceipt(w io.Writer) {
	result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Output: content.Of([]byte("the output")), Root: []byte("the root")}
	s := statement.OfResult("mon", "a", logbookJob(100).Task.Spec, result)
	onlyLeaf := tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
		return slices.Repeat([]tlog.Hash{tlog.RecordHash(s.Encode())}, len(indexes)), nil
	})
	issuer := must(receipt.NewIssuer(must(identity.NewCA())))
	outlineOf(w, issuer.Receipt(must(issuer.Prove([]receipt.Entry{{Statement: s}}, 1, onlyLeaf)), receipt.Cover{}))
	fieldsOf(w, reflect.TypeFor[receipt.Cover]())
	fieldsOf(w, reflect.TypeOf(s))
}

func sampleBackup(w io.Writer) {
	file := must(backup.NewWriter(w))
	must(file.Write([]byte("the image")))
	must(0, file.Blob(sha256.Sum256([]byte("a blob")), 6, strings.NewReader("a blob")))
	must(0, file.Finish(backup.Manifest{}))
	fromSource(w, "../../storage/replica/store/image.go", `imageMagic = (".*")`)
}

func sampleRecords(w io.Writer) {
	stored := []proto.Message{&ledgerpb.Proposal{}, &pb.Verdict{}, &pb.Evidence{}, &pb.Alarm{}}
	records := ledgerpb.File_twinstep_ledger_state_proto.Messages()
	for i := range records.Len() {
		stored = append(stored, dynamicpb.NewMessage(records.Get(i)))
	}
	schemaOf(w, stored...)
	fromSource(w, "../ledger/store.go", `table = ('.')`)
}

// outlineOf writes a file's text without the lines of base64 and the long numbers, which differ from one CA to the next.
func outlineOf(w io.Writer, text []byte) {
	text = regexp.MustCompile(`(?m)^[A-Za-z0-9+/=]+\n`).ReplaceAll(text, nil)
	w.Write(regexp.MustCompile(`[A-Za-z0-9+/=]{32,}`).ReplaceAll(text, nil))
}

// schemaOf writes the number and type of every field in some messages, and in all that they can hold.
func schemaOf(w io.Writer, messages ...proto.Message) {
	lines := map[string]bool{}
	var add func(protoreflect.MessageDescriptor)
	add = func(m protoreflect.MessageDescriptor) {
		for i := range m.Fields().Len() {
			f := m.Fields().Get(i)
			line := fmt.Sprintln(m.FullName(), f.Number(), f.Cardinality(), f.Kind())
			isNew := !lines[line]
			if lines[line] = true; isNew && f.Message() != nil {
				add(f.Message())
			}
		}
	}
	for _, m := range messages {
		add(m.ProtoReflect().Descriptor())
	}
	fmt.Fprint(w, slices.Sorted(maps.Keys(lines)))
}

// fieldsOf writes the JSON names of a type's fields, and of theirs.
func fieldsOf(w io.Writer, t reflect.Type) {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		fieldsOf(w, t.Elem())
	case reflect.Struct:
		for f := range t.Fields() {
			fmt.Fprintln(w, f.Tag)
			fieldsOf(w, f.Type)
		}
	}
}

// fromSource writes the values of constants that their package does not export.
func fromSource(w io.Writer, path, pattern string) {
	matches := regexp.MustCompile(pattern).FindAllSubmatch(must(os.ReadFile(path)), -1)
	if len(matches) == 0 {
		panic(fmt.Sprintf("%s no longer has %s", path, pattern))
	}
	for _, match := range matches {
		w.Write(match[1])
	}
}
