package revoked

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
	shelfPrefix  = "revoked."
	shelfTimeout = time.Minute
	maxListBytes = 256 << 20
)

// A shelf is the lists in the bucket, one for each address of each history. They are
// signed, or whoever can write to the bucket could add an operator.
type shelf struct {
	bucket blob.Bucket
	key    []byte

	turn   chan struct{} // guards stored
	stored []byte
}

func openShelf(cfg *config.Config) (*shelf, error) {
	key, keyErr := cfg.CA.MarkKey()
	bucket, err := cfg.OpenBucket()
	return &shelf{bucket: bucket, key: key, turn: make(chan struct{}, 1)}, errors.Join(keyErr, err)
}

func (s *shelf) mac(name string, text []byte) []byte {
	mac := hmac.New(sha256.New, s.key)
	mac.Write([]byte(shelfPrefix + name + "\n")) // so that it is no mark, and passes under no other name
	mac.Write(text)
	return mac.Sum(nil)
}

func (s *shelf) put(ctx context.Context, name string, latest func() []byte) error {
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
	err := s.bucket.Put(ctx, shelfPrefix+name, int64(len(signed)), bytes.NewReader(signed))
	if err == nil {
		s.stored = text
	}
	return err
}

// all leaves out what no node has signed. With an error, it returns those that it could read.
func (s *shelf) all(ctx context.Context, wanted func(name string) bool) (texts [][]byte, failed error) {
	ctx, cancel := context.WithTimeout(ctx, shelfTimeout)
	defer cancel()
	for o, err := range s.bucket.List(ctx, shelfPrefix) {
		if err != nil {
			return texts, err
		}
		name := strings.TrimPrefix(o.Key, shelfPrefix)
		if !wanted(name) {
			continue
		}
		var signed []byte
		body, err := s.bucket.Get(ctx, o.Key, 0)
		if err == nil {
			signed, err = io.ReadAll(io.LimitReader(body, maxListBytes))
			body.Close()
		}
		if failed = errors.Join(failed, err); len(signed) > sha256.Size && hmac.Equal(signed[:sha256.Size], s.mac(name, signed[sha256.Size:])) {
			texts = append(texts, signed[sha256.Size:])
		}
	}
	return texts, failed
}
