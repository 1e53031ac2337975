package chunk

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// One array is saved and opened again at random, and its twin never is. Both must
// hold what a slice would, under the same name.
func TestAnArrayActsLikeASliceWhereverItIsSaved(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	store := Map{}
	a, twin := Open(store, Ref{}), Open(Map{}, Ref{})
	var model []byte
	resize := func(size int) { model = append(model, make([]byte, max(size-len(model), 0))...)[:size] }
	// Near the edges of leaves, and of the tree's first two levels.
	somewhere := func() int {
		return max([]int{0, MaxBytes, 3 * MaxBytes, fanout * MaxBytes, (fanout + 2) * MaxBytes}[r.IntN(5)]+[]int{0, r.IntN(200) - 100}[r.IntN(2)], 0)
	}
	for range 600 {
		at := somewhere()
		switch r.IntN(4) {
		case 0:
			resize(at)
			if a.Truncate(uint64(at)) != nil || twin.Truncate(uint64(at)) != nil {
				t.Fatal("cannot truncate")
			}
		case 1:
			a = Open(store, must(a.Save(true)))
		default:
			data := bytes.Repeat([]byte{byte(r.Uint32())}, []int{1, 150, MaxBytes, 2*MaxBytes + 7}[r.IntN(4)])
			resize(max(len(model), at+len(data)))
			copy(model[at:], data)
			must(a.WriteAt(data, int64(at)))
			must(twin.WriteAt(data, int64(at)))
		}
		at = somewhere()
		got := make([]byte, 2*MaxBytes)
		n, _ := a.ReadAt(got, int64(at))
		if want := model[min(at, len(model)):min(at+len(got), len(model))]; !bytes.Equal(got[:n], want) {
			t.Fatalf("wrong bytes at %d of %d", at, len(model))
		}
		if must(a.Save(false)) != must(twin.Save(false)) {
			t.Fatal("saving changed the array's name")
		}
	}
	if !bytes.Equal(must(LoadBytes(store, must(a.Save(true)), MaxArrayBytes)), model) || a.HeldBytes() != 0 {
		t.Errorf("at the end it holds other bytes, or has %d still in memory", a.HeldBytes())
	}
}
