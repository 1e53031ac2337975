// Package s3 is a [blob.Bucket] on any store that speaks Amazon's S3 protocol.
// It is apart from package blob so that the Go client does not link it.
package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/storage/blob"
)

const (
	// A part is in memory while it is sent. There can be 10,000 of them.
	minPartBytes = 16 << 20
	maxParts     = 10_000

	pageLength  = 1000
	contentType = "application/octet-stream"
)

// Config says where a bucket is. Credentials come from where AWS's own tools look:
// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, ~/.aws/credentials, or the machine's role.
type Config struct {
	// URL is http(s)://HOST/BUCKET, with an optional /PREFIX.
	URL string `json:"url"`
	// Region is asked of the store if it is empty.
	Region string `json:"region,omitempty"`
	// NoSignedURLs sends every byte through the nodes. Then nobody but the nodes ever reaches the store, and no read can be
	// repeated behind their backs. It is off because the nodes' links then limit the night. Turn it on if workers must not
	// learn where the bucket is. See journal/signed-urls.md.
	NoSignedURLs bool `json:"no_signed_urls,omitempty"`
	// ReadUploads has a node read each upload back, and not ask the store for its SHA-256. It is off because each output then
	// crosses a node once. Turn it on if you doubt a store that passes the probe. See journal/who-checks-an-upload.md.
	ReadUploads bool `json:"read_uploads,omitempty"`
}

// A Bucket is safe for concurrent use.
type Bucket struct {
	client       *minio.Client
	name, prefix string
	cfg          Config
	versioned    atomic.Bool // as the latest probe found
}

// Open returns the part of a bucket that belongs to one cluster. A cluster deletes
// whatever its ledger does not name, so two must never share one. It makes no request.
func Open(cfg Config, cluster string) (*Bucket, error) {
	u, err := url.Parse(cfg.URL)
	if err != nil {
		return nil, err
	}
	name, prefix, _ := strings.Cut(strings.Trim(u.Path, "/"), "/")
	if u.Scheme != "https" && u.Scheme != "http" || name == "" || u.User != nil {
		return nil, fmt.Errorf("%q is not https://HOST/BUCKET or https://HOST/BUCKET/PREFIX", u.Redacted())
	}
	sources := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if mayHaveRole(u.Hostname()) {
		sources = append(sources, &credentials.IAM{})
	}
	plain, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	plain.ResponseHeaderTimeout = 0 // that is one kind of silence
	client, err := minio.New(u.Host, &minio.Options{
		Secure: u.Scheme == "https", Region: cfg.Region, Creds: credentials.NewChainCredentials(sources),
		Transport: transport{transfer.Watched{Next: plain, Patience: patience}},
	})
	return &Bucket{client: client, name: name, prefix: strings.TrimPrefix(prefix+"/"+cluster+"/", "/"), cfg: cfg}, err
}

// mayHaveRole reports whether to ask the cloud's metadata service for credentials. A store on this very machine would not know them.
func mayHaveRole(host string) bool {
	return host != "localhost" && !net.ParseIP(host).IsLoopback() && !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true")
}

// Put has the store check each part against its MD5 before it says yes.
func (b *Bucket) Put(ctx context.Context, key string, size int64, data io.ReaderAt) error {
	ctx, cancel := untilStalled(ctx)
	defer cancel()
	_, err := b.client.PutObject(ctx, b.name, b.prefix+key, io.NewSectionReader(data, 0, size), size, minio.PutObjectOptions{
		ContentType: contentType, PartSize: uint64(max(minPartBytes, size/maxParts+1)),
		SendContentMd5: true, DisableContentSha256: true,
	})
	return b.explain(stalledOr(ctx, err))
}

// Get returns a reader that may end early, with an error.
func (b *Bucket) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		if err := options.SetRange(offset, 0); err != nil {
			return nil, err
		}
	}
	ctx, cancel := untilStalled(ctx)
	body, _, _, err := b.core().GetObject(ctx, b.name, b.prefix+key, options)
	if err != nil {
		cancel()
		if minio.ToErrorResponse(err).StatusCode == http.StatusForbidden {
			err = fmt.Errorf("%w: %w", blob.ErrRefused, err)
		}
		return nil, b.explain(stalledOr(ctx, err))
	}
	return download{body, cancel}, nil
}

// ReadAt fills data from an object, at an offset.
func (b *Bucket) ReadAt(ctx context.Context, key string, data []byte, offset int64) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(data))-1); err != nil {
		return err
	}
	ctx, cancel := untilStalled(ctx)
	defer cancel()
	body, _, _, err := b.core().GetObject(ctx, b.name, b.prefix+key, options)
	if err == nil {
		defer body.Close()
		_, err = io.ReadFull(body, data)
	}
	return b.explain(stalledOr(ctx, err))
}

// HasTLS reports whether the bucket's URL is https.
func (b *Bucket) HasTLS() bool { return b.client.EndpointURL().Scheme == "https" }

type download struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (d download) Close() error {
	defer d.cancel()
	return d.ReadCloser.Close()
}

// List never ends early without an error.
func (b *Bucket) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		ctx, cancel := untilStalled(ctx)
		defer cancel()
		for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}) {
			object := blob.Object{Key: strings.TrimPrefix(o.Key, b.prefix), Size: o.Size, Stored: o.LastModified}
			if !yield(object, b.explain(stalledOr(ctx, o.Err))) || o.Err != nil {
				return
			}
		}
		if ctx.Err() != nil {
			yield(blob.Object{}, stalledOr(ctx, ctx.Err()))
		}
	}
}

// Delete succeeds if the object is gone already.
func (b *Bucket) Delete(ctx context.Context, key string) error {
	return b.explain(b.client.RemoveObject(ctx, b.name, b.prefix+key, minio.RemoveObjectOptions{}))
}

func (b *Bucket) explain(err error) error {
	if err == nil {
		return nil
	}
	if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchKey || code == minio.NoSuchUpload {
		err = fmt.Errorf("%w: %w", ErrGone, err)
	}
	return errors.Join(transfer.ErrUnavailable, fmt.Errorf("bucket %s: %w", b.name, err))
}
