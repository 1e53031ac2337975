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
