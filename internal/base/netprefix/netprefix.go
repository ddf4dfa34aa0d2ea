// Package netprefix parses the names of IP networks.
package netprefix

import (
	"fmt"
	"net/netip"
)

// Parse accepts a CIDR block or a single address. It returns an IPv4 network in its 4-byte form.
func Parse(text string) (netip.Prefix, error) {
	if address, err := netip.ParseAddr(text); err == nil && address.Zone() == "" {
		return address.Unmap().Prefix(address.Unmap().BitLen())
	}
	network, err := netip.ParsePrefix(text)
	if err != nil {
		return network, fmt.Errorf("%.64q is not an IP address or a CIDR block", text)
	}
	const mappedBits = 96
	if network.Addr().Is4In6() && network.Bits() >= mappedBits {
		return network.Addr().Unmap().Prefix(network.Bits() - mappedBits)
	}
	return network.Masked(), nil
}
