// Mutate measures how well the tests guard the code. It makes one small change at a
// time, such as skipping a check, and prints each change that no test notices, or that
// makes the tests hang.
//
//	packages=$(echo internal/protocol/{content,draw,game,ledger,messaging/nodeside,messaging/workerside,referee,roster,trace})
//	go run ./internal/testbed/mutate -n 200 $packages > survivors
//	go run ./internal/testbed/mutate -only survivors $packages
//
// Run it at the top of the repository, on packages or on single files. The source is
// never changed: the go command builds each mutant from an overlay.
package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

var (
	count    = flag.Int("n", 0, "try this many mutations, drawn at random (default all)")
	seed     = flag.Int("seed", 1, "which ones are drawn")
	only     = flag.String("only", "", "try only the mutations in this `file` of earlier output")
	parallel = flag.Int("j", runtime.GOMAXPROCS(0), "try this many at once, each on one core")
	guards   = flag.String("tests", "./internal/protocol/... ./internal/testbed/sim", "the `packages` whose tests may notice")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	mutations, err := findAll(flag.Args())
	if err != nil {
		return err
	}
	possible := len(mutations)
	if mutations, err = choose(mutations); err != nil {
		return err
	}
	if len(mutations) == 0 {
		return errors.New("there is nothing to mutate; name some packages or files")
	}
	t, err := newTester(ctx, strings.Fields(*guards))
	if err != nil {
		return err
	}
	defer t.close()

	var mu sync.Mutex
	fates := map[fate]int{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(*parallel)
	for _, m := range mutations {
		group.Go(func() error {
			f, err := t.try(ctx, m)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if fates[f]++; f == survived {
				fmt.Println(m)
			} else if f == hung {
				fmt.Println(m, hungSuffix)
			}
			fmt.Fprintf(os.Stderr, "\r%d killed, %d hung, %d survived and %d did not compile, of %d drawn from %d",
				fates[killed], fates[hung], fates[survived], fates[invalid], len(mutations), possible)
			return nil
		})
	}
	defer fmt.Fprintln(os.Stderr)
	return group.Wait()
}

// lineNumber is left out of a mutation's name, so that the name outlasts an edit above it.
var lineNumber = regexp.MustCompile(`\.go:\d+`)

const hungSuffix = "(the tests hung)"

func name(line string) string {
	line = strings.TrimSuffix(strings.TrimSpace(line), " "+hungSuffix)
	return lineNumber.ReplaceAllString(line, ".go")
}

// choose applies the flags. Mutations are drawn by the hash of their name, so the
// same seed draws nearly the same ones after the code has changed.
func choose(mutations []mutation) ([]mutation, error) {
	if *only != "" {
		text, err := os.ReadFile(*only)
		if err != nil {
			return nil, err
		}
		listed := map[string]bool{}
		for line := range strings.Lines(string(text)) {
			listed[name(line)] = true
		}
		mutations = slices.DeleteFunc(mutations, func(m mutation) bool { return !listed[name(m.String())] })
	}
	lot := func(m mutation) string {
		return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, *seed, name(m.String()))))
	}
	slices.SortFunc(mutations, func(a, b mutation) int { return cmp.Compare(lot(a), lot(b)) })
	if *count > 0 {
		mutations = mutations[:min(*count, len(mutations))]
	}
	return mutations, nil
}
