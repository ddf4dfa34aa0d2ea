package s3

import (
	"cmp"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"photostore/internal/gateway/proxy"
)

// maxLoggedAddressesSize bounds X-Forwarded-For, which every line of DeleteObjects repeats.
const maxLoggedAddressesSize = 128

// proxyList has the networks whose X-Forwarded-For and X-Forwarded-Proto are trusted.
type proxyList []netip.Prefix

func (l proxyList) containsAddress(address netip.Addr) bool {
	return slices.ContainsFunc(l, func(network netip.Prefix) bool { return network.Contains(address) })
}

// acceptsHints reports whether the forwarded headers of request may be used where no access depends on them.
//
// An empty list accepts them from every peer, because release 0.4.0 had no list and its proxies must keep invariant I6:
// a write that one proxy holds and its retry through another have to count as one client's.
func (l proxyList) acceptsHints(request *http.Request) bool {
	return len(l) == 0 || l.containsAddress(parseHop(request.RemoteAddr))
}

// identifyHost returns the address that tells hosts with the same credentials apart. See acceptsHints.
func (l proxyList) identifyHost(request *http.Request) string {
	if len(l) > 0 {
		address, _ := l.findClient(request)
		return address.String()
	}
	firstHop, _, _ := strings.Cut(request.Header.Get("X-Forwarded-For"), ",")
	peer, _, _ := net.SplitHostPort(request.RemoteAddr)
	return cmp.Or(strings.TrimSpace(firstHop), peer)
}

// findUnverifiedPeer returns the address of the connection if identifyHost may have taken a client's own header, and
// otherwise "". The shipped proxy configurations, which have headers of their own, replace X-Forwarded-For.
func (l proxyList) findUnverifiedPeer(request *http.Request) string {
	if len(l) > 0 || request.Header[proxy.ClientLinkHeader] != nil || request.Header[proxy.ConfirmUploadHeader] != nil {
		return ""
	}
	peer, _, _ := net.SplitHostPort(request.RemoteAddr)
	return peer
}

// findClient returns the nearest sender of request that is not a trusted proxy, and whether it has used TLS. Each proxy
// appends its peer, so whatever precedes that sender in X-Forwarded-For is its own invention. The address is zero if
// a trusted proxy has sent something else than an address.
func (l proxyList) findClient(request *http.Request) (address netip.Addr, isSecure bool) {
	address, isSecure = parseHop(request.RemoteAddr), request.TLS != nil
	if !l.containsAddress(address) {
		return address, isSecure
	}
	if protocols := splitHeaderList(request.Header["X-Forwarded-Proto"]); len(protocols) > 0 {
		isSecure = !slices.ContainsFunc(protocols, func(name string) bool { return !strings.EqualFold(name, "https") })
	}
	for _, hop := range slices.Backward(splitHeaderList(request.Header["X-Forwarded-For"])) {
		if address = parseHop(hop); !l.containsAddress(address) {
			break
		}
	}
	return address, isSecure
}

// describeForwarding returns a field of the request log, whose value may be empty. Only an address that trusted proxies
// vouch for is forwarded_for. Without a list, the printable end of the header is logged as a claim.
func (l proxyList) describeForwarding(request *http.Request) (field, value string) {
	addresses := request.Header.Get("X-Forwarded-For")
	if len(l) == 0 {
		return "unverified_forwarded_for", strings.Map(func(character rune) rune {
			if character < ' ' || character > '~' {
				return '?'
			}
			return character
		}, addresses[max(0, len(addresses)-maxLoggedAddressesSize):])
	}
	if addresses != "" && l.acceptsHints(request) {
		if address, _ := l.findClient(request); address.IsValid() {
			value = address.String()
		}
	}
	return "forwarded_for", value
}

func splitHeaderList(lines []string) (elements []string) {
	for _, line := range lines {
		for element := range strings.SplitSeq(line, ",") {
			elements = append(elements, strings.TrimSpace(element))
		}
	}
	return elements
}

// parseHop takes an address with or without a port.
func parseHop(text string) netip.Addr {
	endpoint, err := netip.ParseAddrPort(text)
	address := endpoint.Addr()
	if err != nil {
		address, _ = netip.ParseAddr(text)
	}
	return address.Unmap().WithZone("")
}
