// Package parallel spreads a long loop over all cores.
package parallel

import (
	"cmp"
	"runtime"
	"sync"
)

// Ranges divides the numbers below n into ranges of at least some size, and calls do for all of those at once.
// It returns the error of the lowest range that has one. So a do that stops at its first error fails as a plain loop would.
func Ranges(n, leastEach int, do func(from, to int) error) error {
	errs := make([]error, max(1, min(runtime.GOMAXPROCS(0), n/leastEach)))
	var others sync.WaitGroup
	for i := 1; i < len(errs); i++ {
		others.Go(func() { errs[i] = do(n*i/len(errs), n*(i+1)/len(errs)) })
	}
	errs[0] = do(0, n/len(errs))
	others.Wait()
	return cmp.Or(errs...)
}
