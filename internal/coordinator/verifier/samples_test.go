package verifier

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type countingReader struct {
	ledger.Reader
	reads int
}

func (r *countingReader) Get(key []byte) ([]byte, bool) {
	r.reads++
	return r.Reader.Get(key)
}

func TestFewOfManyBatchesAreReadForATestAndNoneThatMattersIsLeftOut(t *testing.T) {
	const batches, smallest, otherProgram = 500, 123, 321
	table := ledgertest.NewTable(func(err error) { t.Fatal(err) })
	for id := 1; id <= batches; id++ {
		spec := ledgertest.Spec(ledgertest.Lasting, 1, 10)
		spec.Bundle = &pb.Bundle{MemoryBytes: 1 << 30}
		stage := ledgertest.Stage(fmt.Sprint("batch", id), nil, spec)
		switch id {
		case smallest:
			spec.Bundle.MemoryBytes /= 2
		case otherProgram:
			spec.Program, stage.Batch.Programs[0] = []byte("other"), []byte("other")
		}
		table.Do(ledgertest.Command(stage))
	}
	store := &countingReader{Reader: table.Store}
	samples := sampleJobs(table.Ledger, store, fit.Demand{}.Refreshed(table.Ledger, table.Store), newRand())
	if store.reads > batches/5 {
		t.Errorf("it made %d reads for %d batches, while the log waited", store.reads, batches)
	}
	if !slices.ContainsFunc(samples["toy"], func(s *sample) bool { return s.batch == smallest }) {
		t.Error("the smallest job is no sample, so a small worker would get no test")
	}
	for _, program := range []string{"toy", "other"} {
		if !slices.ContainsFunc(samples[program], func(s *sample) bool { return s.drawn }) {
			t.Errorf("no job of %s was drawn", program)
		}
	}
}
