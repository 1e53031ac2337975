package s3

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/twinstep/twinstep/internal/storage/blob"
)

// Abilities are what a store has been seen to do.
type Abilities struct {
	// Reads and Writes say that such a signed URL works, and allows nothing else.
	Reads, Writes bool
	// Hashes says that the store computes the SHA-256 of what it copies.
	Hashes bool
	// Lack says why the first of those three that is false is so.
	Lack string

	Versioned, Locked bool
}

// Probe tries signed URLs, and the misuses of them that must be refused. Stores that speak S3 differ in just
// that (see journal/signed-urls.md). An error means that the store did not answer, and says nothing of it.
func (b *Bucket) Probe(ctx context.Context) (a Abilities, _ error) {
	// Credentials need not allow these questions.
	versioning, _ := b.client.GetBucketVersioning(ctx, b.name)
	lock, _, _, _, _ := b.client.GetObjectLockConfig(ctx, b.name)
	b.versioned.Store(versioning.Status != "" || b.versioned.Load()) // it can be suspended, but never turned off

	p := &probe{Bucket: b, ctx: ctx, key: Incoming + "probe." + rand.Text(), text: rand.Text()}
	a.Locked = lock == "Enabled"
	err := p.reads()
	if a.Reads = err == nil; a.Reads {
		if err = errLocked; !a.Locked {
			a.Hashes, err = p.writes()
		}
	}
	switch a.Writes, a.Versioned = err == nil, b.versioned.Load(); {
	case a.Hashes && b.cfg.ReadUploads:
		a.Hashes, a.Lack = false, `the configuration has "read_uploads"`
	case a.Writes && !a.Hashes:
		a.Lack = "the store does not compute the SHA-256 of a copy"
	case isAnswer(err):
		a.Lack = err.Error()
	case err != nil:
		return Abilities{}, err
	}
	return a, nil
}

// A flaw is something wrong that the store has been seen to do.
type flaw string

func (f flaw) Error() string { return string(f) }

const errLocked = flaw("the bucket locks its objects, so what a worker wrote in vain could not be deleted")

// isAnswer reports whether asking again would give the same error.
func isAnswer(err error) bool {
	_, flawed := errors.AsType[flaw](err)
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return flawed || isRefusal(response.StatusCode)
}

func isRefusal(status int) bool {
	return status/100 == 4 && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout || status == http.StatusNotImplemented
}

type probe struct {
	*Bucket
	ctx       context.Context
	key, text string
}

// reads needs no object: a store that has checked a signature says that there is none, and otherwise that it is forbidden.
func (p *probe) reads() error {
	if p.cfg.NoSignedURLs {
		return flaw(`the configuration has "no_signed_urls"`)
	}
	signed, err := p.SignRead(p.ctx, p.key)
	if err != nil {
		return err
	}
	otherKey := *signed
	otherKey.Path += "x"
	return p.tryAll(
		try{"a signed read (are the clocks right?)", http.MethodGet, signed, "", nil, http.StatusNotFound},
		try{"a read of another object than was signed", http.MethodGet, &otherKey, "", nil, http.StatusForbidden},
		try{"a deletion with the URL of a read", http.MethodDelete, signed, "", nil, http.StatusForbidden},
	)
}

func (p *probe) writes() (hashes bool, err error) {
	upload, err := p.Begin(p.ctx, p.key)
	if err != nil {
		return false, err
	}
	defer func() {
		if err = errors.Join(err, p.Abort(p.ctx, upload), p.Purge(p.ctx, p.key)); err != nil {
			hashes = false
		}
	}()
	signed, err := p.SignPart(p.ctx, upload, 1, int64(len(p.text)))
	if err != nil {
		return false, err
	}
	otherPart := *signed
	otherPart.RawQuery = strings.Replace(signed.RawQuery, "partNumber=1", "partNumber=2", 1)
	err = p.tryAll(
		try{"a longer write than was signed", http.MethodPut, signed, p.text + "x", nil, refused},
		try{"a longer write that states no length", http.MethodPut, signed, p.text + "x", http.Header{"Transfer-Encoding": {"chunked"}}, refused},
		try{"a write of another part than was signed", http.MethodPut, &otherPart, p.text, nil, refused},
		// Such headers turn a write into a copy of any object, and no list of them is complete.
		try{"a write with a header that was not signed", http.MethodPut, signed, p.text, http.Header{"X-Amz-Meta-Probe": {"1"}}, refused},
		try{"a write with a header that was not signed", http.MethodPut, signed, p.text, http.Header{"X-Amz-Copy-Source": {p.name + "/" + p.prefix + p.key}}, http.StatusForbidden},
		try{"a signed write", http.MethodPut, signed, p.text, nil, http.StatusOK},
	)
	if err != nil {
		return false, err
	}
	if err := p.complete(upload); err != nil {
		return false, err
	}
	if err := p.tryAll(try{"a write after its upload had ended", http.MethodPut, signed, rand.Text(), nil, refused}); err != nil {
		return false, err
	}
	// Nobody has told the store this digest.
	d, err := p.Hash(p.ctx, blob.Object{Key: p.key})
	if isAnswer(err) {
		return false, p.copies()
	}
	return d == sha256.Sum256([]byte(p.text)), err
}

// copies tries a plain copy, which each signed write ends with.
func (p *probe) copies() error {
	spare := p.key + ".copy"
	if err := p.Copy(p.ctx, blob.Object{Key: p.key}, spare); isAnswer(err) {
		return flaw("the store refuses to copy an object")
	} else if err != nil {
		return err
	}
	return p.Purge(p.ctx, spare)
}

// complete makes each call that a real upload needs the permission for.
func (p *probe) complete(upload Upload) error {
	for _, err := range p.Unfinished(p.ctx, p.key) {
		if err != nil {
			return err
		}
	}
	parts, err := p.Parts(p.ctx, upload)
	if err == nil {
		err = p.Complete(p.ctx, upload, parts)
	}
	if err != nil {
		return err
	}
	stored, err := p.client.StatObject(p.ctx, p.name, p.prefix+p.key, minio.StatObjectOptions{})
	if stored.VersionID != "" && stored.VersionID != "null" {
		p.versioned.Store(true)
	}
	return err
}

// A try is one request with no credentials, and the status that it must get.
type try struct {
	what, method string
	url          *url.URL
	body         string
	header       http.Header
	want         int
}

const refused = -1 // with any status

func (p *probe) tryAll(tries ...try) (err error) {
	for _, t := range tries {
		// A store that refuses a write may hang up before its answer has been read.
		const mostTimes = 5
		for range mostTimes {
			if err = p.try(t); err == nil || isAnswer(err) {
				break
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *probe) try(t try) error {
	request, err := http.NewRequestWithContext(p.ctx, t.method, t.url.String(), strings.NewReader(t.body))
	if err != nil {
		return err
	}
	maps.Copy(request.Header, t.header)
	if request.Close = true; t.header.Get("Transfer-Encoding") != "" {
		request.ContentLength = -1
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	response.Body.Close()
	switch got := response.StatusCode; {
	case got == t.want || t.want == refused && isRefusal(got):
		return nil
	case got >= http.StatusBadRequest && !isRefusal(got):
		return fmt.Errorf("the store answers %s", response.Status)
	}
	return flaw(fmt.Sprintf("the store answers %s to %s", response.Status, t.what))
}
