package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/release"
	"github.com/twinstep/twinstep/internal/network/transfer"
)

// FetchRelease is for a worker that the cluster has refused for its version. It returns the
// path of a binary of the cluster's version, which the follower has just checked.
func FetchRelease(ctx context.Context, cfg Config, f release.Follower) (path string, err error) {
	cfg.setDefaults()
	unlock, err := claimDir(cfg)
	if err != nil {
		return "", err
	}
	defer unlock()
	if path, err = filepath.Abs(filepath.Join(cfg.Dir, release.FileName(release.Platform))); err != nil {
		return "", err
	}
	credentials := loadCredentials(cfg)
	if credentials.certificate == nil {
		return "", errors.New("the worker could not save its key")
	}
	transport := newTransport(identity.ClientTLS(cfg.Token.Pin, credentials.forTLS()))
	defer transport.CloseIdleConnections()
	for _, node := range loadAddressBook(cfg).nodes {
		failure := fetchRelease(ctx, transport, node, f, path)
		if failure == nil {
			return path, nil
		}
		err = errors.Join(err, fmt.Errorf("%s: %w", node, failure))
	}
	return "", err
}

func fetchRelease(ctx context.Context, transport http.RoundTripper, node string, f release.Follower, path string) error {
	get := func(suffix string, read func(*http.Response) error) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node+release.PathPrefix+release.FileName(release.Platform)+suffix, nil)
		if err != nil {
			return err
		}
		response, err := transfer.Watched{Next: transport, Patience: transfer.StallTimeout}.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("it offers no release for %s (%s)", release.Platform, response.Status)
		}
		return read(response)
	}
	var r release.Release
	err := get(release.NoteSuffix, func(response *http.Response) error {
		signed, err := io.ReadAll(io.LimitReader(response.Body, release.MaxNoteBytes))
		if err == nil {
			r, err = f.Open(signed, response.Header.Get(identity.CommitmentHeader), time.Now())
		}
		return err
	})
	if err != nil || r.IsAt(path) {
		return err
	}
	return get("", func(response *http.Response) error { return r.Install(path, response.Body) })
}
