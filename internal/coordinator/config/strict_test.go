package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoPartOfAConfigurationIsPassedOver(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "node-1.conf")
	initErr := Init(dir, []string{"a:7400"})
	sound, err := os.ReadFile(path)
	if initErr != nil || err != nil {
		t.Fatal(initErr, err)
	}
	with := func(settings string) string { return "{" + settings + "," + string(sound[1:]) }
	for text, want := range map[string]string{
		with(`"answer_timeout_ms": 5, "retired": ["b:7400"]`) + " \n": "",

		string(sound) + `"bucket": {"url": "http://a/b"}`: "after the closing brace",
		string(sound) + "}":   "after the closing brace",
		string(sound) + "{}":  "after the closing brace",
		with(`"buckets": {}`): "unknown field",
		with(`"bucket": {"url": "http://a/b", "prefix": "c"}`):       "unknown field",
		with(`"bucket": {"url": "http://a/b"}, "Bucket": null`):      "twice",
		with(`"bucket": {"url": "http://a/b", "url": "http://a/c"}`): "twice",
		with(`"progress_timeout_ms": -1`):                            "progress_timeout_ms",
		with(`"answer_timeout_ms": 9223372036854775807`):             "answer_timeout_ms",
		with(`"worker_expiry_ms": -1`):                               "worker_expiry_ms",
		with(`"start_wait_ms": -1`):                                  "start_wait_ms",
		with(`"replay_slots": -1`):                                   "replay_slots",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); want == "" && err != nil || want != "" && (!errors.Is(err, ErrBad) || !strings.Contains(err.Error(), want)) {
			t.Errorf("%.70s...: got %v, want %q", text, err, want)
		}
	}
}
