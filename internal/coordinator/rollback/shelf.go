package rollback

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/storage/blob"
)

const (
	readTimeout  = time.Minute
	maxTextBytes = 256 << 20
)

// A shelf keeps small texts of one kind in the bucket, where they outlive every machine. They are
// signed, or whoever can write to the bucket could add an operator, or stop the cluster.
type shelf struct {
	prefix string
	bucket blob.Bucket
	key    []byte

	turn   chan struct{} // guards what was stored last
	name   string
	stored []byte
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
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	name, text := latest()
	if bytes.Equal(text, s.stored) {
		return nil
	}
	signed := append(s.mac(name, text), text...)
	if err := s.bucket.Put(ctx, s.prefix+name, int64(len(signed)), bytes.NewReader(signed)); err != nil {
		return err
	}
	if s.name != "" && s.name != name {
		_ = s.bucket.Delete(ctx, s.prefix+s.name) // if it stays, it only takes room
	}
	s.name, s.stored = name, text
	return nil
}

// historyOf takes the name of a note or a list.
func historyOf(name string) string {
	history, _, _ := strings.Cut(name, ".")
	return history
}

func everyName(string) bool { return true }

// all returns texts by name, and leaves out what no node has signed. With an error, it returns those that it could read.
func (s *shelf) all(ctx context.Context, wanted func(name string) bool) (texts map[string][]byte, failed error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	texts = map[string][]byte{}
	for o, err := range s.bucket.List(ctx, s.prefix) {
		if err != nil {
			return texts, err
		}
		name := strings.TrimPrefix(o.Key, s.prefix)
		if !wanted(name) {
			continue
		}
		var signed []byte
		body, err := s.bucket.Get(ctx, o.Key, 0)
		if err == nil {
			signed, err = io.ReadAll(io.LimitReader(body, maxTextBytes))
			body.Close()
		}
		if failed = errors.Join(failed, err); len(signed) > sha256.Size && hmac.Equal(signed[:sha256.Size], s.mac(name, signed[sha256.Size:])) {
			texts[name] = signed[sha256.Size:]
		}
	}
	return texts, failed
}

func values(texts map[string][]byte) [][]byte { return slices.Collect(maps.Values(texts)) }
