package main

import (
	"net/netip"

	"photostore/internal/base/netprefix"
)

// network is the value of a flag that takes an IP address or a CIDR block.
type network struct{ prefix netip.Prefix }

func (n *network) UnmarshalText(text []byte) (err error) {
	n.prefix, err = netprefix.Parse(string(text))
	return err
}

func listPrefixes(networks []network) (prefixes []netip.Prefix) {
	for _, entry := range networks {
		prefixes = append(prefixes, entry.prefix)
	}
	return prefixes
}
