package main

import (
	"fmt"
	"strings"
	"time"
)

// pastTime is a flag value: a time that is not in the future, or a duration before now. A time without
// a zone is local.
type pastTime struct{ time.Time }

var pastTimeLayouts = []string{
	time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04",
	time.DateOnly,
}

func (t *pastTime) UnmarshalText(text []byte) (err error) {
	t.Time, err = parsePastTime(string(text), time.Now())
	return err
}

func parsePastTime(text string, now time.Time) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil {
		return now.Add(-age.Abs()), nil
	}
	for _, layout := range pastTimeLayouts {
		parsed, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), now.Location())
		if err == nil && parsed.After(now) {
			return parsed, fmt.Errorf("%s is in the future; it is now %s", formatTime(parsed), formatTime(now))
		} else if err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is neither a time such as 2027-01-08T14:05:00Z nor a duration such as 90m", text)
}
