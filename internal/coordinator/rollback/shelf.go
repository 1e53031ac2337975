package rollback

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
)

const (
	readTimeout  = time.Minute
	maxTextBytes = 256 << 20
	readsAtOnce  = 16
)

// A shelf keeps small texts of one kind in the bucket, where they outlive every machine. They are
// signed, or whoever can write to the bucket could add an operator, or stop the cluster.
type shelf struct {
	prefix string
	bucket blob.Bucket
	key    []byte
	// first, if set, must succeed before any text is stored.
	first func(context.Context) error

	turn   chan struct{} // guards what was stored last
	name   string
	stored []byte
	failed bool // a put since then, which may yet arrive
}

// openShelf returns nil without a bucket. The prefix begins each key, and no blob's.
func openShelf(cfg *config.Config, prefix string) (*shelf, error) {
	if cfg.Bucket == nil {
		return nil, nil
	}
	key, keyErr := cfg.CA.MarkKey()
	bucket, err := cfg.OpenBucket()
	return &shelf{prefix: prefix, bucket: bucket, key: key, turn: make(chan struct{}, 1)}, errors.Join(keyErr, err)
}

// mac covers the key, so that a text is no milestone, and passes under no other name.
func (s *shelf) mac(name string, text []byte) []byte {
	return mac(s.key, []byte(s.prefix+name+"\n"), text)
}

// put stores what latest returns, unless it stored the same the last time. The text must cover that one, which is deleted if it has another name.
func (s *shelf) put(ctx context.Context, latest func() (name string, text []byte)) error {
	return s.inTurn(ctx, func() error {
		name, text := latest()
		return s.store(ctx, name, text)
	})
}

func (s *shelf) inTurn(ctx context.Context, do func() error) error {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
		return do()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// store needs the turn.
func (s *shelf) store(ctx context.Context, name string, text []byte) error {
	if bytes.Equal(text, s.stored) {
		return nil
	}
	if s.first != nil {
		if err := s.first(ctx); err != nil {
			return err
		}
	}
	signed := append(s.mac(name, text), text...)
	if err := s.bucket.Put(ctx, s.prefix+name, int64(len(signed)), bytes.NewReader(signed)); err != nil {
		s.failed = true
		return err
	}
	if s.name != "" && s.name != name {
		_ = s.bucket.Delete(ctx, s.prefix+s.name) // if it stays, it only takes room
	}
	s.name, s.stored, s.failed = name, text, false
	return nil
}

// recheck forgets what was stored last, unless the bucket gives it back.
func (s *shelf) recheck(ctx context.Context) error {
	return s.inTurn(ctx, func() error {
		if s.stored == nil {
			return nil
		}
		s.stored, _ = s.get(ctx, s.name) // if the whole bucket is down, the next put says so
		return nil
	})
}

// probe returns nil if the bucket gives a new object back as it was. No listing of the shelf shows that object.
func (s *shelf) probe(ctx context.Context) error {
	aside, name := &shelf{prefix: "probe-" + s.prefix, bucket: s.bucket, key: s.key}, rand.Text()
	text := make([]byte, 4<<10) // longer than a note, since a bad link may spare what is short
	if err := aside.store(ctx, name, text); err != nil {
		return err
	}
	got, err := aside.get(ctx, name)
	_ = s.bucket.Delete(ctx, aside.prefix+name) // if it stays, it only takes room
	if err == nil && !bytes.Equal(got, text) {
		return errGarbled
	}
	return err
}

// historyOf takes the name of a note or a list.
func historyOf(name string) string {
	history, _, _ := strings.Cut(name, ".")
	return history
}

func (s *shelf) names(ctx context.Context) (names []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for o, err := range s.bucket.List(ctx, s.prefix) {
		if err != nil {
			return names, err
		}
		names = append(names, strings.TrimPrefix(o.Key, s.prefix))
	}
	return names, nil
}

// all returns the texts by name, with nil for one that no node has signed. It fails unless it
// has read every one, since any may be the one that matters. It then returns those that it has read.
func (s *shelf) all(ctx context.Context) (map[string][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var mu sync.Mutex
	texts, gone := map[string][]byte{}, map[string]bool{}
	for {
		names, err := s.names(ctx)
		names = slices.DeleteFunc(names, func(name string) bool { return gone[name] || texts[name] != nil })
		goneBefore := len(gone)
		var reading errgroup.Group
		reading.SetLimit(readsAtOnce)
		for _, name := range names {
			reading.Go(func() error {
				text, err := s.get(ctx, name)
				mu.Lock()
				defer mu.Unlock()
				if errors.Is(err, s3.ErrGone) {
					gone[name] = true
				} else if err != nil {
					return fmt.Errorf("%s%s: %w", s.prefix, name, err)
				} else {
					texts[name] = text
				}
				return nil
			})
		}
		// A text that has gone was replaced by one that the listing may lack.
		if err = errors.Join(err, reading.Wait()); err != nil || len(gone) == goneBefore {
			return texts, err
		}
	}
}

func (s *shelf) get(ctx context.Context, name string) ([]byte, error) {
	body, err := s.bucket.Get(ctx, s.prefix+name, 0)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	signed, err := io.ReadAll(io.LimitReader(body, maxTextBytes))
	if err != nil || len(signed) <= sha256.Size || !hmac.Equal(signed[:sha256.Size], s.mac(name, signed[sha256.Size:])) {
		return nil, err
	}
	return signed[sha256.Size:], nil
}

// signedOnes takes what [shelf.all] returns.
func signedOnes(texts map[string][]byte) [][]byte {
	return slices.DeleteFunc(slices.Collect(maps.Values(texts)), func(text []byte) bool { return text == nil })
}
