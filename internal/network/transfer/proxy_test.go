package transfer

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

func TestAProxysRefusalNamesItAndNotItsPassword(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer proxy.Close()
	address, transport := proxy.Listener.Addr().String(), Proxied(new(http.Transport))
	transport.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: address, User: url.UserPassword("anna", "hunter2")})
	_, err := (&http.Client{Transport: transport}).Get("https://" + address)
	if err == nil || !strings.Contains(err.Error(), "the proxy "+address) || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("the error is %v", err)
	}
}
