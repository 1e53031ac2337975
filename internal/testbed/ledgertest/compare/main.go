// Replay plays the recordings in a folder on this version of the ledger, for same-history.sh.
//
//	replay FOLDER        prints the name of each recording, and a digest of the store after each of its steps
//	replay FOLDER NAME   prints the steps of one, and the records that each has changed
//
// A name is that of the test, and a digest of the steps. So the same steps always have the same name.
package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"google.golang.org/protobuf/encoding/protowire"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/sim"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: replay FOLDER [NAME]")
	}
	recordings, err := read(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}

	dec := gob.NewDecoder(bufio.NewReader(os.Stdin))
	kinds := map[string][]string{}
	histories, steps := 0, 0
	for {
		var t told
		if dec.Decode(&t) != nil {
			break
		}
		histories++
		old := ledgertest.Store{}
		done := 0
		differs := false
		rec := recordings[t.Name]
		res := play(rec, nil, func(i int, c ledgertest.Store, touched string, store *sim.Store) bool {
			if i >= len(t.Changed) {
				differs = true
				kinds["only the old one panics"] = append(kinds["only the old one panics"], t.Name)
				return false
			}
			for k, v := range rec[i].Set {
				old[k] = append([]byte("+"), v...)
			}
			for _, k := range rec[i].Deleted {
				delete(old, k)
			}
			maps.Copy(old, t.Changed[i])
			keys := maps.Clone(c)
			maps.Copy(keys, t.Changed[i])
			var diff []string
			for k := range keys {
				var now []byte
				if v, ok := store.Get([]byte(k)); ok {
					now = append([]byte("+"), v...)
				}
				diff = append(diff, compare(k, old[k], now)...)
			}
			if len(diff) == 0 && touched != t.Touched[i] {
				touches++
			}
			if len(diff) > 0 {
				slices.Sort(diff)
				kind := strings.Join(slices.Compact(diff), " ")
				kinds[kind] = append(kinds[kind], fmt.Sprintf("%05d %s", i, t.Name))
				differs = true
				return false
			}
			steps++
			done++
			return true
		})
		if !differs && done != len(t.Changed) {
			kinds["PANIC"] = append(kinds["PANIC"], t.Name+res)
		}
	}
	fmt.Println(histories, "histories,", steps, "equal steps,", touches, "with other news")
	for _, k := range slices.Sorted(maps.Keys(kinds)) {
		slices.Sort(kinds[k])
		fmt.Println(len(kinds[k]), k, "\n      ", kinds[k][0])
	}
}

// read returns the recordings by name.
func read(folder string) (map[string][]ledgertest.Step, error) {
	files, err := filepath.Glob(filepath.Join(folder, "*.gob"))
	if len(files) == 0 {
		return nil, errors.Join(fmt.Errorf("%s has no recordings", folder), err)
	}
	named := map[string][]ledgertest.Step{}
	for _, path := range files {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		byID := map[uint64][]ledgertest.Step{}
		for decoder := gob.NewDecoder(bytes.NewReader(data)); ; {
			var step ledgertest.Step
			if err := decoder.Decode(&step); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			byID[step.Recording] = append(byID[step.Recording], step)
		}
		for _, steps := range byID {
			named[nameOf(steps)] = steps
		}
	}
	return named, nil
}

func nameOf(steps []ledgertest.Step) string {
	sum := sha256.New()
	for _, s := range steps {
		fmt.Fprint(sum, s.Set, slices.Sorted(slices.Values(s.Deleted)), s.UpgradeFrom, s.Term, s.NowMs, len(s.Proposal))
		sum.Write(s.Seed[:])
		sum.Write(s.Proposal)
	}
	return fmt.Sprintf("%s-%.8x", steps[0].Test, sum.Sum(nil))
}

// play returns the history that comes of some steps. It tells of each, unless story is nil.
func play(steps []ledgertest.Step, story io.Writer, hook func(int, ledgertest.Store, string, *sim.Store) bool) (result string) {
	var history ledgertest.History
	defer func() {
		if cause := recover(); cause != nil { // some tests damage a record, to see the node stop
			result = fmt.Sprintf("%v, and then a panic: %q", history, cause)
		}
	}()
	store := new(sim.Store)
	l := ledger.Load(store)
	for i, step := range steps {
		for key, value := range step.Set {
			store.Set([]byte(key), converted(key, value))
		}
		for _, key := range step.Deleted {
			store.Delete([]byte(key))
		}
		proposal := &ledgerpb.Proposal{}
		if err := proto.Unmarshal(step.Proposal, proposal); err != nil {
			log.Fatal(err)
		}
		if story != nil {
			fmt.Fprintf(story, "step %d: %s\n", i, asJSON(proposal, ""))
		}
		w := &watched{Writer: store, before: ledgertest.Store{}}
		var changes ledger.Changes
		if step.UpgradeFrom != nil {
			ledger.Upgrade(*step.UpgradeFrom, func(change func(ledger.Writer)) error { change(w); return nil })
			l = ledger.Load(store)
		} else {
			if len(step.Set)+len(step.Deleted) > 0 {
				l = ledger.Load(store)
			}
			changes = l.Apply(w, ledger.Entry{Term: step.Term, NowMs: step.NowMs, Seed: step.Seed, Proposal: proposal})
		}
		changed := w.changed()
		touched := fmt.Sprint(changes.Workers, len(changes.Blobs))
		for _, j := range changes.Jobs {
			touched += fmt.Sprint(ledger.IDOf(j))
		}
		touched = strings.ReplaceAll(touched, " ", "")
		if !hook(i, changed, touched, store) {
			return ""
		}
		if history.Add(changed, changes); story != nil {
			tell(story, changed, changes)
		}
	}
	return history.String()
}

// A watched store knows which of its keys have another value than at first. Two ledgers whose steps all
// change the same have the same store after each, in whatever order and however often they write.
type watched struct {
	ledger.Writer
	before ledgertest.Store // as marked returns them
}

// marked returns a key's value after a plus sign, or nothing if it has none. Some values are empty.
func (w *watched) marked(key []byte) []byte {
	if value, ok := w.Get(key); ok {
		return append([]byte("+"), value...)
	}
	return nil
}

func (w *watched) touch(key []byte) {
	if _, touched := w.before[string(key)]; !touched {
		w.before[string(key)] = w.marked(key)
	}
}

func (w *watched) Set(key, value []byte) {
	w.touch(key)
	w.Writer.Set(key, value)
}

func (w *watched) Delete(key []byte) {
	w.touch(key)
	w.Writer.Delete(key)
}

func (w *watched) DeleteRange(from, to []byte) {
	for key := range w.Scan(from, to) {
		w.touch(key)
	}
	w.Writer.DeleteRange(from, to)
}

func (w *watched) changed() ledgertest.Store {
	changed := ledgertest.Store{}
	for key, was := range w.before {
		if is := w.marked([]byte(key)); !bytes.Equal(is, was) {
			changed[key] = is
		}
	}
	return changed
}

// records has the tables that are worth showing field by field, by the first byte of their keys.
var records = map[byte]proto.Message{
	'#': &ledgerpb.Counters{}, 'b': &ledgerpb.Batch{}, 'j': &ledgerpb.Job{}, 'w': &ledgerpb.Worker{},
	'p': &ledgerpb.Owner{}, 'g': &ledgerpb.Party{}, 'v': &pb.Verdict{},
}

func tell(story io.Writer, changed ledgertest.Store, changes ledger.Changes) {
	for _, key := range slices.Sorted(maps.Keys(changed)) {
		value, kept := bytes.CutPrefix(changed[key], []byte("+"))
		text := fmt.Sprintf("%x", value)
		if record := proto.Clone(records[key[0]]); !kept {
			text = "deleted"
		} else if record != nil && proto.Unmarshal(value, record) == nil {
			text = fmt.Sprintf("%s %.4x", asJSON(record, "  "), sha256.Sum256(value))
		}
		fmt.Fprintf(story, "record %c %x: %s\n", key[0], key[1:], text)
	}
	for _, job := range changes.Jobs {
		fmt.Fprintln(story, "touched job", ledger.IDOf(job))
	}
	fmt.Fprintln(story, "touched workers", changes.Workers)
	for _, blob := range changes.Blobs {
		fmt.Fprintf(story, "touched blob %x: named %t, evidence %t\n", blob.Sha256, blob.Named, blob.Evidence)
	}
}

// asJSON gives the same text in every build, which protojson alone does not.
func asJSON(m proto.Message, indent string) string {
	var text bytes.Buffer
	if data, _ := protojson.Marshal(m); indent == "" {
		json.Compact(&text, data)
	} else {
		json.Indent(&text, data, "", indent)
	}
	return text.String()
}

type told struct {
	Name    string
	Changed []ledgertest.Store
	Touched []string
}

var hook func(i int, changed ledgertest.Store, touched string, store *sim.Store) bool

var touches int

func converted(k string, v []byte) []byte {
	if k[0] != 'j' {
		return v
	}
	job := &ledgerpb.Job{}
	if proto.Unmarshal(v, job) != nil {
		return v
	}
	game.MergeFlags(job)
	b, _ := proto.Marshal(job)
	return b
}
func normal(k string, v []byte) proto.Message {
	m := proto.Clone(records[k[0]])
	if k[0] == 'r' {
		m = &ledgerpb.PendingRecall{}
	}
	if m == nil || proto.Unmarshal(v[1:], m) != nil {
		return nil
	}
	switch m := m.(type) {
	case *ledgerpb.Batch:
		m.WantedOpponents = 0
	case *ledgerpb.PendingRecall:
		for u := m.ProtoReflect().GetUnknown(); len(u) > 0; {
			n, _, size := protowire.ConsumeField(u)
			u = u[size:]
			m.Obstacle = max(m.Obstacle, map[protowire.Number]ledgerpb.Obstacle{5: game.InputsGone, 6: game.GivenUp, 460: game.Unrepeated}[n])
		}
		m.ProtoReflect().SetUnknown(nil)
	case *ledgerpb.Job:
		game.MergeFlags(m)
		if game.NeedsReplay(m) && !game.AwaitsUnmarked(m) && !game.StoodIn(m) {
			m.Replay = 2
		}
		if m.Since == nil {
			m.Since = &ledgerpb.Since{}
		}
		// The latest reason is new. It is compared while it has an effect of its own, and otherwise shows in later steps.
		if r := game.Review(m.Since.Reason); !(r == game.ForOpponent && game.SeeksOpponent(m)) {
			m.Since.Reason = 0
		}
	}
	return m
}
func compare(k string, was, is []byte) (diff []string) {
	if bytes.Equal(was, is) {
		return nil
	}
	if len(was) == 0 || len(is) == 0 {
		return []string{fmt.Sprintf("%c:%t>%t", k[0], len(was) > 0, len(is) > 0)}
	}
	a, b := normal(k, was), normal(k, is)
	if a == nil {
		return []string{k[:1]}
	}
	fields := a.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		if x, y := a.ProtoReflect().Get(f), b.ProtoReflect().Get(f); !x.Equal(y) {
			d := fmt.Sprintf("%c.%s", k[0], f.Name())
			if n := f.Name(); n == "review" || n == "recall" || n == "obstacle" || n == "replay" {
				d += fmt.Sprintf("(%v>%v)", x, y)
			}
			diff = append(diff, d)
		}
	}
	return diff
}
