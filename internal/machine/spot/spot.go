// Package spot hears a cloud's notice that it is about to take this machine back.
//
// It knows no address of its own, and asks only the one that it is given.
package spot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
)

const (
	askEvery = time.Second
	// A worker is gone this long before the machine, since a cloud's times are approximate.
	margin = 5 * time.Second
	// Azure takes up to two minutes over its first answer. After that, a lost one must not use up the notice.
	firstTimeout, timeout = 130 * time.Second, 3 * time.Second
	maxAnswerBytes        = 1 << 20
)

// A Service is a cloud's metadata service. It is a flag's value, written CLOUD=URL. The zero value is none.
type Service struct {
	cloud, url string
}

// Set parses a flag.
func (s *Service) Set(text string) error {
	cloud, address, _ := strings.Cut(text, "=")
	u, err := url.Parse(address)
	if clouds[cloud] == nil || err != nil || u.Host == "" || strings.TrimSuffix(address, "/") != "http://"+u.Host {
		return errors.New("give aws, gcp or azure, and the address of its metadata service, as in aws=http://169.254.169.254")
	}
	*s = Service{cloud, "http://" + u.Host}
	return nil
}

func (s *Service) String() string {
	if s.cloud == "" {
		return ""
	}
	return s.cloud + "=" + s.url
}

// Type names the value in a flag's help.
func (*Service) Type() string { return "CLOUD=URL" }

// Watch returns a channel that gets the time that the worker has left, once there is a notice. It is nil if there is no service.
func (s Service) Watch(ctx context.Context, log *slog.Logger) <-chan time.Duration {
	if s.cloud == "" {
		return nil
	}
	notice := make(chan time.Duration, 1)
	go func() {
		// A bare transport uses no proxy, and follows no redirect.
		c, ask := &conn{url: s.url, transport: new(http.Transport)}, clouds[s.cloud]
		defer c.transport.CloseIdleConnections()
		for patience, failing := firstTimeout, false; ctx.Err() == nil; notify.Sleep(ctx, askEvery) {
			asking, cancel := context.WithTimeout(ctx, patience)
			end, err := ask(asking, c)
			if cancel(); err != nil && !failing && ctx.Err() == nil {
				log.Warn("cannot ask the cloud for notices, so this machine may go without warning; check --spot", "error", err)
			}
			if failing = err != nil; failing {
				continue
			}
			if patience = timeout; !end.IsZero() {
				notice <- max(time.Until(end)-margin, margin) // this machine's clock may be ahead
				return
			}
		}
	}()
	return notice
}

type conn struct {
	url       string
	transport *http.Transport
	name      string // of this machine, once Azure has said it
}

var errNotFound = errors.New("404 Not Found")

func (c *conn) call(ctx context.Context, method, path, header, value string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set(header, value)
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	switch response.StatusCode {
	case http.StatusOK:
		return strings.TrimSpace(string(text)), err
	case http.StatusNotFound:
		return "", fmt.Errorf("%s: %w", request.URL, errNotFound)
	}
	return "", fmt.Errorf("%s: %s", request.URL, response.Status)
}
