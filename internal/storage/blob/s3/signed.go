package s3

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/storage/blob"
)

// Incoming begins the key of all that others write. No ledger believes such an object.
const Incoming = "incoming/"

// MaxHashedBytes is the most that S3 copies in one request. Of a larger copy it knows only the parts' digests.
const MaxHashedBytes = 5_000_000_000

// ErrGone means that the store has no such object or upload.
var ErrGone = errors.New("it is not in the bucket")

// SignRead returns a URL that lets anybody GET one object, for [transfer.SignedLifetime].
func (b *Bucket) SignRead(ctx context.Context, key string) (*url.URL, error) {
	u, err := b.client.PresignedGetObject(ctx, b.name, b.prefix+key, transfer.SignedLifetime, nil)
	return u, b.explain(err)
}

// An Upload is an object that is being written in parts. Only a node can begin or end
// one, and that ends the URLs of its parts too. So no signed write ever reaches an object.
type Upload struct {
	Key, ID string
	Began   time.Time
}

// A Part is counted from 1.
type Part = minio.ObjectPart

func (b *Bucket) core() minio.Core { return minio.Core{Client: b.client} }

// Begin starts an upload.
func (b *Bucket) Begin(ctx context.Context, key string) (Upload, error) {
	id, err := b.core().NewMultipartUpload(ctx, b.name, b.prefix+key, minio.PutObjectOptions{ContentType: contentType})
	return Upload{key, id, time.Now()}, b.explain(err)
}

// Unfinished yields the uploads whose keys start with prefix.
func (b *Bucket) Unfinished(ctx context.Context, prefix string) iter.Seq2[Upload, error] {
	return func(yield func(Upload, error) bool) {
		for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated; {
			var err error
			if page, err = b.core().ListMultipartUploads(ctx, b.name, b.prefix+prefix, page.NextKeyMarker, page.NextUploadIDMarker, "", pageLength); err != nil {
				yield(Upload{}, b.explain(err))
				return
			}
			for _, u := range page.Uploads {
				if strings.HasPrefix(u.Key, b.prefix+prefix) && !yield(Upload{u.Key[len(b.prefix):], u.UploadID, u.Initiated}, nil) {
					return
				}
			}
		}
	}
}

// SignPart returns a URL that lets anybody PUT one part of exactly this size, for [transfer.SignedLifetime].
func (b *Bucket) SignPart(ctx context.Context, u Upload, number int, size int64) (*url.URL, error) {
	signed, err := b.client.PresignHeader(ctx, http.MethodPut, b.name, b.prefix+u.Key, transfer.SignedLifetime,
		url.Values{"uploadId": {u.ID}, "partNumber": {strconv.Itoa(number)}}, http.Header{"Content-Length": {strconv.FormatInt(size, 10)}})
	return signed, b.explain(err)
}

// Parts returns those that have arrived, in order.
func (b *Bucket) Parts(ctx context.Context, u Upload) (parts []Part, err error) {
	for page := (minio.ListObjectPartsResult{IsTruncated: true}); page.IsTruncated && err == nil; {
		page, err = b.core().ListObjectParts(ctx, b.name, b.prefix+u.Key, u.ID, page.NextPartNumberMarker, pageLength)
		parts = append(parts, page.ObjectParts...)
	}
	return parts, b.explain(err)
}

// Complete makes an object of an upload's parts.
func (b *Bucket) Complete(ctx context.Context, u Upload, parts []Part) error {
	var list []minio.CompletePart
	for _, p := range parts {
		list = append(list, minio.CompletePart{PartNumber: p.PartNumber, ETag: p.ETag})
	}
	_, err := b.core().CompleteMultipartUpload(ctx, b.name, b.prefix+u.Key, u.ID, list, minio.PutObjectOptions{})
	return b.explain(err)
}

// Abort frees an upload's parts. It succeeds if the upload has ended already.
func (b *Bucket) Abort(ctx context.Context, u Upload) error {
	if err := b.explain(b.core().AbortMultipartUpload(ctx, b.name, b.prefix+u.Key, u.ID)); !errors.Is(err, ErrGone) {
		return err
	}
	return nil
}

// Copy copies an object inside the store.
func (b *Bucket) Copy(ctx context.Context, from blob.Object, key string) (err error) {
	if to, source := b.ends(from, key); from.Size <= MaxHashedBytes {
		_, err = b.client.CopyObject(ctx, to, source)
	} else {
		_, err = b.client.ComposeObject(ctx, to, source)
	}
	return b.explain(err)
}

// CopyAndHash is Copy for an object of at most [MaxHashedBytes].
// It returns the SHA-256 that the store has computed meanwhile, or zero if it has not.
func (b *Bucket) CopyAndHash(ctx context.Context, from blob.Object, key string) (d blob.Digest, err error) {
	to, source := b.ends(from, key)
	to.ChecksumType = minio.ChecksumSHA256
	copied, err := b.client.CopyObject(ctx, to, source)
	if sum, bad := base64.StdEncoding.DecodeString(copied.ChecksumSHA256); bad == nil && len(sum) == len(d) {
		d = blob.Digest(sum)
	}
	return d, b.explain(err)
}

// Hash has the store compute the SHA-256 of an object, or returns zero if it does not. S3 does that
// only for a copy. A copy onto itself would be cheaper, but versitygw 1.8 then hashes no bytes at all.
func (b *Bucket) Hash(ctx context.Context, o blob.Object) (blob.Digest, error) {
	spare := Incoming + "hashed." + strings.TrimPrefix(o.Key, Incoming)
	d, err := b.CopyAndHash(ctx, o, spare)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	return d, cmp.Or(err, b.Purge(ctx, spare))
}

func (b *Bucket) ends(from blob.Object, key string) (minio.CopyDestOptions, minio.CopySrcOptions) {
	return minio.CopyDestOptions{Bucket: b.name, Object: b.prefix + key, ReplaceMetadata: true, ContentType: contentType},
		minio.CopySrcOptions{Bucket: b.name, Object: b.prefix + from.Key}
}

// Purge is Delete for an incoming object. It frees the room in a versioned bucket too.
func (b *Bucket) Purge(ctx context.Context, key string) error {
	if !b.versioned.Load() {
		return b.Delete(ctx, key)
	}
	return b.purge(ctx, key, func(o minio.ObjectInfo) bool { return o.Key == b.prefix+key })
}

// now returns the date that the store gives to a new object. This node's clock may be days from that.
func (b *Bucket) now(ctx context.Context) (time.Time, error) {
	key := Incoming + "probe." + rand.Text()
	if err := b.Put(ctx, key, 1, strings.NewReader(".")); err != nil {
		return time.Time{}, err
	}
	defer b.Purge(ctx, key) // or a later sweep will
	for o, err := range b.List(ctx, key) {
		return o.Stored, err
	}
	return time.Time{}, ErrGone
}

// SweepIncoming frees the incoming objects and uploads that have reached an age, by the store's own clock.
func (b *Bucket) SweepIncoming(ctx context.Context, age time.Duration) error {
	now, err := b.now(ctx)
	if err != nil {
		return err
	}
	before := now.Add(-age)
	for u, err := range b.Unfinished(ctx, "") { // the nodes' own too, which a crash has left
		if err == nil && u.Began.Before(before) && !u.Began.IsZero() {
			err = b.Abort(ctx, u)
		}
		if err != nil {
			return err
		}
	}
	return b.purge(ctx, Incoming, func(o minio.ObjectInfo) bool { return o.LastModified.Before(before) })
}

func (b *Bucket) purge(ctx context.Context, prefix string, unwanted func(minio.ObjectInfo) bool) error {
	for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true, WithVersions: b.versioned.Load()}) {
		if o.Err == nil && strings.HasPrefix(o.Key, b.prefix+Incoming) && unwanted(o) {
			o.Err = b.client.RemoveObject(ctx, b.name, o.Key, minio.RemoveObjectOptions{VersionID: o.VersionID})
		}
		if o.Err != nil {
			return b.explain(fmt.Errorf("deleting from %s: %w", Incoming, o.Err))
		}
	}
	return ctx.Err()
}
