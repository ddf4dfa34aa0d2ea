package metaclient

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/wire"
)

// addressCheckHedgeDelay is how long each member may take before the next one is asked too.
const addressCheckHedgeDelay = 100 * time.Millisecond

// hostLookupTimeout bounds the resolution of one member's name.
const hostLookupTimeout = time.Second

// CheckAddress asks the members to connect to the calling data node. It returns an error only if none answered.
func (c *Client) CheckAddress(
	ctx context.Context, request *wire.CheckAddressRequest,
) (*wire.CheckAddressResponse, error) {
	return askRemoteMembersFirst(c.router.getAddresses(),
		func(address string) bool { return isLocalAddress(ctx, address) },
		func(addresses []string) (*wire.CheckAddressResponse, error) {
			return c.checkAddressFrom(ctx, addresses, request)
		})
}

// askRemoteMembersFirst asks the members on this host only if no other answers. Their connections pass no firewall
// and reach a loopback address, so they show nothing about other hosts.
func askRemoteMembersFirst(
	addresses []string, isLocal func(string) bool, askMembers func([]string) (*wire.CheckAddressResponse, error),
) (*wire.CheckAddressResponse, error) {
	var local, remote []string
	for _, address := range addresses {
		if isLocal(address) {
			local = append(local, address)
		} else {
			remote = append(remote, address)
		}
	}
	if len(remote) > 0 {
		if verdict, err := askMembers(remote); err == nil || len(local) == 0 {
			return verdict, err
		}
	}
	return askMembers(local)
}

// isLocalAddress reports whether address is one of this host. An address that does not resolve is not.
func isLocalAddress(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, hostLookupTimeout)
	defer cancel()
	host, _, _ := net.SplitHostPort(address)
	resolved, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
	assigned, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(resolved, func(ip net.IP) bool {
		return ip.IsLoopback() || slices.ContainsFunc(assigned, func(candidate net.Addr) bool {
			network, isIP := candidate.(*net.IPNet)
			return isIP && network.IP.Equal(ip)
		})
	})
}

// checkAddressFrom asks the members at addresses, until one succeeds. A failure is returned only if none could
// connect, and an error only if none answered.
func (c *Client) checkAddressFrom(
	ctx context.Context, addresses []string, request *wire.CheckAddressRequest,
) (verdict *wire.CheckAddressResponse, _ error) {
	type outcome struct {
		response *wire.CheckAddressResponse
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, wire.AddressCheckTimeout+time.Second)
	defer cancel()
	outcomes := make(chan outcome, len(addresses))
	for turn := range addresses {
		// The StartID is random, and so spreads the data nodes over the members.
		address := addresses[(request.StartID+uint64(turn))%uint64(len(addresses))]
		go func() {
			var result outcome
			if result.err = wait.Sleep(ctx, time.Duration(turn)*addressCheckHedgeDelay); result.err == nil {
				result.response, result.err = wire.MethodCheckAddress.Call(ctx, c.transport, address, request)
			}
			outcomes <- result
		}()
	}
	var err error
	for range addresses {
		switch result := <-outcomes; {
		case result.err != nil:
			err = errors.Join(err, result.err)
		case result.response.Failure == "":
			return result.response, nil
		default:
			verdict = result.response
		}
	}
	if verdict == nil {
		return nil, err
	}
	return verdict, nil
}
