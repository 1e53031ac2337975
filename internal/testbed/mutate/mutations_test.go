package main

import (
	"go/format"
	"slices"
	"testing"
)

func TestEachKindOfMutationIsFoundAndIsStillGo(t *testing.T) {
	found, err := find("a.go", []byte(`package a
func f(n int, ok bool) int {
	if n < 3 && ok {
		n++
	}
	return min(n, 9)
}`))
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, m := range found {
		got = append(got, m.String())
		if _, err := format.Source(m.apply()); err != nil || slices.Equal(m.apply(), m.source) {
			t.Errorf("%v gives %s: %v", m, m.apply(), err)
		}
	}
	want := []string{
		"a.go:3 f: `n < 3 && ok` is never true",
		"a.go:3 f: `n < 3` is always true",
		"a.go:3 f: `ok` is always true",
		"a.go:3 f: `n < 3` has <=",
		"a.go:4 f: `n++` is skipped",
		"a.go:6 f: `min(n, 9)` is always argument 1",
		"a.go:6 f: `min(n, 9)` is always argument 2",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
