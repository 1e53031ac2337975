package config

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// decodeStrictly refuses whatever the decoder would pass over: unknown keys, a key that comes twice, and text after the value.
func decodeStrictly(text []byte, to any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(to); err != nil {
		return err
	}
	if len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return fmt.Errorf("there is text after the closing brace of line %d; move it inside the braces", 1+bytes.Count(text[:decoder.InputOffset()], []byte("\n")))
	}
	return refuseRepeatedKeys(json.NewDecoder(bytes.NewReader(text)))
}

// refuseRepeatedKeys reads one valid value. Like the decoder, it ignores the case of keys.
func refuseRepeatedKeys(in *json.Decoder) error {
	first, err := in.Token()
	if _, opens := first.(json.Delim); !opens {
		return err
	}
	for seen := map[string]bool{}; in.More(); {
		if first == json.Delim('{') {
			token, _ := in.Token()
			key := strings.ToLower(fmt.Sprint(token))
			if seen[key] {
				return fmt.Errorf("%q is set twice; delete one", key)
			}
			seen[key] = true
		}
		if err := refuseRepeatedKeys(in); err != nil {
			return err
		}
	}
	_, err = in.Token()
	return err
}

func (c *Config) checkNumbers() error {
	const most = math.MaxInt64 / int64(time.Millisecond) // a longer time would wrap around
	numbers := map[string]int64{
		"replay_slots": int64(c.ReplaySlots), "progress_timeout_ms": c.ProgressTimeoutMs, "answer_timeout_ms": c.AnswerTimeoutMs,
		"worker_expiry_ms": c.WorkerExpiryMs, "start_wait_ms": c.StartWaitMs,
	}
	for _, key := range slices.Sorted(maps.Keys(numbers)) {
		if n := numbers[key]; n < 0 || n > most {
			return fmt.Errorf("%q is %d, and must be from 1 to %d; leave it out for the default", key, n, most)
		}
	}
	return nil
}
