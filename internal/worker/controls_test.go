package worker

import (
	"testing"
	"time"
)

func TestHoursMayRunPastMidnight(t *testing.T) {
	for text, want := range map[string]string{"": "yyyyy", "9-17": "nnynn", "22:00-07:30": "ynnny", "17-24": "nnnyy"} {
		var h Hours
		if err := h.Set(text); (err != nil) != (text == "") {
			t.Fatalf("%q: %v", text, err)
		}
		for i, clock := range []string{"00:00", "07:30", "09:00", "17:00", "23:59"} {
			if at, _ := time.Parse(clockLayout, clock); h.include(at) != (want[i] == 'y') {
				t.Errorf("%q is wrong about %s", text, clock)
			}
		}
	}
	for _, text := range []string{"9", "9-9", "0-24", "9-25", "night"} {
		if new(Hours).Set(text) == nil {
			t.Errorf("%q passed", text)
		}
	}
}
