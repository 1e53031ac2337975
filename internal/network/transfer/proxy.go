package transfer

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// Proxied makes a transport use the proxy that the environment names. Its refusal then names it, and does not pass for the server's.
func Proxied(t *http.Transport) *http.Transport {
	t.Proxy = http.ProxyFromEnvironment
	t.OnProxyConnectResponse = func(_ context.Context, proxy *url.URL, asked *http.Request, answer *http.Response) error {
		if answer.StatusCode == http.StatusOK {
			return nil
		}
		return fmt.Errorf("the proxy %s answers %q when asked for %s: check HTTPS_PROXY and NO_PROXY", proxy.Host, answer.Status, asked.Host)
	}
	return t
}
