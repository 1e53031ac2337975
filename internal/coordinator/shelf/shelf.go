// Package shelf keeps small signed texts in the bucket, where they outlive every machine.
package shelf

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/storage/blob"
)

const (
	readTimeout  = time.Minute
	maxTextBytes = 256 << 20
)

// A Shelf is the texts of one kind. They are signed, or whoever can write
// to the bucket could add an operator, or stop the cluster.
type Shelf struct {
	prefix string
	bucket blob.Bucket
	key    []byte

	turn   chan struct{} // guards stored
	stored []byte
}

// Open needs a bucket. The prefix begins each key, and no blob's.
func Open(cfg *config.Config, prefix string) (*Shelf, error) {
	key, keyErr := cfg.CA.MarkKey()
	bucket, err := cfg.OpenBucket()
	return &Shelf{prefix: prefix, bucket: bucket, key: key, turn: make(chan struct{}, 1)}, errors.Join(keyErr, err)
}

func (s *Shelf) mac(name string, text []byte) []byte {
	mac := hmac.New(sha256.New, s.key)
	mac.Write([]byte(s.prefix + name + "\n")) // so that it is no mark, and passes under no other name
	mac.Write(text)
	return mac.Sum(nil)
}

// Put stores what latest returns, unless it stored the same the last time.
func (s *Shelf) Put(ctx context.Context, name string, latest func() []byte) error {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	text := latest()
	if bytes.Equal(text, s.stored) {
		return nil
	}
	signed := append(s.mac(name, text), text...)
	err := s.bucket.Put(ctx, s.prefix+name, int64(len(signed)), bytes.NewReader(signed))
	if err == nil {
		s.stored = text
	}
	return err
}

// All leaves out what no node has signed. With an error, it returns those that it could read.
func (s *Shelf) All(ctx context.Context, wanted func(name string) bool) (texts [][]byte, failed error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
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
			texts = append(texts, signed[sha256.Size:])
		}
	}
	return texts, failed
}
