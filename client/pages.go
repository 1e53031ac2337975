package client

import (
	"context"
	"iter"
)

// pages yields the items of a paged list, and fetches each page while the
// caller works through the one before. An error ends it.
func pages[T any](ctx context.Context, fetch func(ctx context.Context, page []byte) (items []T, next []byte, err error)) iter.Seq2[[]T, error] {
	type page struct {
		items []T
		next  []byte
		err   error
	}
	return func(yield func([]T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		ahead := make(chan page, 1)
		get := func(token []byte) {
			items, next, err := fetch(ctx, token)
			ahead <- page{items, next, err}
		}
		get(nil)
		for {
			p := <-ahead
			more := p.err == nil && len(p.next) > 0
			if more {
				go get(p.next)
			}
			if !yield(p.items, p.err) || !more {
				return
			}
		}
	}
}

// inTurn yields the pages of some lists, one list after the other, and begins to fetch several at once. An error ends it.
func inTurn[T any](ctx context.Context, lists, atOnce int, list func(context.Context, int) iter.Seq2[[]T, error]) iter.Seq2[[]T, error] {
	type page struct {
		items []T
		err   error
	}
	return func(yield func([]T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		left := make(chan struct{}) // and not ctx.Done, since a list that is cut short must say so
		defer close(left)
		begin := func(i int) <-chan page {
			fetched := make(chan page)
			go func() {
				defer close(fetched)
				for items, err := range list(ctx, i) {
					select {
					case fetched <- page{items, err}:
					case <-left:
						return
					}
				}
			}()
			return fetched
		}
		var begun []<-chan page
		for next := 0; next < lists || len(begun) > 0; begun = begun[1:] {
			for ; next < lists && len(begun) < atOnce; next++ {
				begun = append(begun, begin(next))
			}
			for p := range begun[0] {
				if !yield(p.items, p.err) || p.err != nil {
					return
				}
			}
		}
	}
}

// each yields the items of pages one by one.
func each[T any](pages iter.Seq2[[]T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for items, err := range pages {
			if err != nil {
				var none T
				yield(none, err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}
