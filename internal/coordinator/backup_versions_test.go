package coordinator_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/protocol/format"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// ofFormat returns a client to which node 1 seems to write backups of another format, and the count of the pins that it has ended.
func (r *rig) ofFormat(version string) (*client.Client, *atomic.Int32) {
	relay, ended := httputil.NewSingleHostReverseProxy(must(url.Parse(r.url()))), new(atomic.Int32)
	relay.Transport = r.web(nil, nil).Transport
	relay.ModifyResponse = func(response *http.Response) error {
		switch response.Request.URL.Path {
		case api.OperatorServiceEndBackupProcedure:
			ended.Add(1)
		case api.OperatorServiceBackupProcedure:
			body, err := io.ReadAll(response.Body)
			response.Body.Close()
			response.Body = io.NopCloser(bytes.NewReader(bytes.Replace(body, []byte(format.Data.Version), []byte(version), 1)))
			return err
		}
		return nil
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		for _, header := range []string{"Expect", "Connect-Accept-Encoding"} {
			request.Header.Del(header)
		}
		relay.ServeHTTP(w, request)
	}))
	cfg, token := must(config.Load(filepath.Join(r.dir, "node-1.conf"))), r.admin
	apiTLS, _, _, err := cfg.CA.NodeTLS(1, cfg.Nodes...)
	server.TLS, server.EnableHTTP2 = must(apiTLS, err), true
	server.StartTLS()
	r.t.Cleanup(server.Close)
	token.Nodes = []string{server.Listener.Addr().String()}
	return r.as(token), ended
}

func TestAClusterOfAnotherVersionCanBeBackedUpBeforeItsUpgrade(t *testing.T) {
	r := newRig(t, 1)
	earlier, path := format.Data.Version[:len(format.Data.Version)-1]+"x", filepath.Join(r.dir, "nightly.tar")
	for range 2 { // the second replaces the first
		c, _ := r.ofFormat(earlier)
		if m, err := c.Backup(r.ctx, path); err != nil || m.Format != earlier {
			t.Fatalf("it saved %+v: %v", m, err)
		}
	}
	saved := must(os.ReadFile(path))
	if _, err := coordinator.Restore(r.ctx, filepath.Join(r.dir, "restored"), bytes.NewReader(saved), coordinator.RestoreOptions{}); !errors.Is(err, format.ErrOtherVersion) {
		t.Errorf("a restore by this version gives %v", err)
	}
	if _, err := r.Backup(r.ctx, path); err == nil || !bytes.Equal(saved, must(os.ReadFile(path))) {
		t.Errorf("a backup of another format has replaced it: %v", err)
	}
}

func TestABackupOfAnUnknownLayoutHoldsUpNoDrop(t *testing.T) {
	r := newRig(t, 1)
	c, ended := r.ofFormat(strings.Repeat("9", len(format.Data.Version)))
	if _, err := c.Backup(r.ctx, filepath.Join(r.dir, "nightly.tar")); !errors.Is(err, format.ErrOtherVersion) || ended.Load() == 0 {
		t.Errorf("it ended with %v, and ended %d pins", err, ended.Load())
	}
}

func TestANightlyBackupReplacesThatOfAnEarlierRelease(t *testing.T) {
	r := newRig(t, 1)
	path := filepath.Join(r.dir, "nightly.tar")
	must(r.Backup(r.ctx, path))
	var earlier bytes.Buffer
	in, out := tar.NewReader(bytes.NewReader(must(os.ReadFile(path)))), tar.NewWriter(&earlier)
	for header, err := in.Next(); err == nil; header, err = in.Next() {
		data := must(io.ReadAll(in))
		if header.Name == "format" {
			data = []byte(format.Data.In(format.Releases[0]))
		}
		header.Size = int64(len(data))
		must(0, out.WriteHeader(header))
		must(out.Write(data))
	}
	must(0, errors.Join(out.Close(), os.WriteFile(path, earlier.Bytes(), 0o600)))
	if _, err := r.Backup(r.ctx, path); err != nil {
		t.Error(err)
	}
}
