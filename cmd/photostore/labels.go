package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize/english"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
)

// domainLabel is the value of --zone, --rack or --host. Environment files often add whitespace, which is removed.
type domainLabel string

// UnmarshalText makes a label without a visible character empty.
func (l *domainLabel) UnmarshalText(text []byte) error {
	if !utf8.Valid(text) {
		return fmt.Errorf("the label %q is not UTF-8", text)
	}
	*l = ""
	if ring.FoldLabel(string(text)) != "" {
		*l = domainLabel(strings.TrimSpace(string(text)))
	}
	if len(*l) > ring.MaxLabelSize {
		return fmt.Errorf("the label has %d bytes; the limit is %d", len(*l), ring.MaxLabelSize)
	}
	return nil
}

// zoneFlags are common to the three roles.
type zoneFlags struct {
	Zone domainLabel `env:"PHOTOSTORE_ZONE" placeholder:"NAME" help:"Widest failure domain, such as a building or an availability zone. The copies of an object go to different zones, and reads prefer the local one."`
}

// domainFlags are the failure domains of a node that has a disk.
type domainFlags struct {
	zoneFlags
	Rack domainLabel `env:"PHOTOSTORE_RACK" placeholder:"NAME" help:"Failure domain within the zone. The copies of an object go to different racks."`
	Host domainLabel `env:"PHOTOSTORE_HOST" placeholder:"NAME" help:"Name of the machine, unique in the cluster. The default is the host name."`
}

func (f *domainFlags) getLabels(hostName string) ring.Labels {
	return ring.Labels{Zone: string(f.Zone), Rack: string(f.Rack), Host: cmp.Or(string(f.Host), hostName)}
}

// formatLabel returns a table's cell. A label with an invisible character is quoted, so that it shows.
func formatLabel(label string) string {
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) }
	if label != strings.TrimSpace(label) || strings.ContainsFunc(label, isUnprintable) {
		return strconv.QuoteToASCII(label)
	}
	return cmp.Or(label, "-")
}

// formatDomainLosses returns, for example, "a rack or a host; not a zone: some data nodes have no zone".
func formatDomainLosses(losses []statusapi.DomainLoss) string {
	var tolerated, parts []string
	for _, loss := range losses {
		if loss.IsTolerated {
			tolerated = append(tolerated, "a "+loss.Domain)
		} else {
			parts = append(parts, fmt.Sprintf("not a %s: %s", loss.Domain, loss.Reason))
		}
	}
	if len(tolerated) > 0 {
		parts = slices.Insert(parts, 0, english.WordSeries(tolerated, "or"))
	}
	return strings.Join(parts, "; ")
}
