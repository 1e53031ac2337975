package s3

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

func TestACallToAStoreThatFallsSilentEnds(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	defer func(usual time.Duration) { patience = usual }(patience)
	patience = 50 * time.Millisecond
	for _, sendsHeaders := range []bool{true, false} {
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if sendsHeaders && r.Method == http.MethodGet {
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				w.(http.Flusher).Flush()
			}
			<-r.Context().Done()
		}))
		defer store.Close()
		b, err := Open(Config{URL: store.URL + "/lab", Region: "here"}, "a")
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		ended := map[string]error{"List": nil}
		for _, err := range b.List(ctx, "") {
			ended["List"] = err
		}
		ended["ReadAt"] = b.ReadAt(ctx, "key", make([]byte, 2), 0)
		ended["Put"] = b.Put(ctx, "key", 1, strings.NewReader("."))
		for call, err := range ended {
			if !errors.Is(err, transfer.ErrStalled) {
				t.Errorf("%s, with headers sent %v: %v", call, sendsHeaders, err)
			}
		}
	}
}
