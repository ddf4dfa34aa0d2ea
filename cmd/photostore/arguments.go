package main

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// serviceCommands get their flags from several layers, such as a unit file and its override. The last value of a flag
// counts there, and an empty one turns a feature off.
var serviceCommands = []string{"meta", "data", "gateway", "dev", "bench"}

// BeforeApply refuses the arguments that would silently select more or less than the operator meant: an empty text,
// as from an unset shell variable, and a second value for a flag that has no default and holds only one.
func (*commandLine) BeforeApply(parsed *kong.Context) error {
	if command, _, _ := strings.Cut(parsed.Command(), " "); slices.Contains(serviceCommands, command) {
		return nil
	}
	isGiven := map[*kong.Value]bool{}
	for _, element := range parsed.Path {
		value := element.Positional
		if element.Flag != nil {
			value = element.Flag.Value
		}
		if value == nil || value.HasDefault || value.IsBool() ||
			value.Target.Kind() == reflect.Slice || value.Target.Kind() == reflect.Map {
			continue
		}
		if isGiven[value] {
			return fmt.Errorf("%s is given twice, but takes one value; run the command once for each",
				value.ShortSummary())
		}
		isGiven[value] = true
		if given := parsed.Value(element); given.Kind() == reflect.String && given.IsZero() {
			return fmt.Errorf("%s is empty; give a value, or leave it out", value.ShortSummary())
		}
	}
	return nil
}

// keySelection is a flag value: BUCKET, BUCKET/PREFIX or their s3:// URLs. Only its absence selects every bucket.
type keySelection struct{ bucket, prefix string }

func (s *keySelection) UnmarshalText(text []byte) error {
	if s.bucket, s.prefix, _ = strings.Cut(strings.TrimPrefix(string(text), "s3://"), "/"); s.bucket == "" {
		return fmt.Errorf("%q names no bucket, expected BUCKET or BUCKET/PREFIX", text)
	}
	return nil
}
