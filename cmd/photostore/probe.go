package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// probeTimeout bounds the wait for a metadata node that neither answers nor refuses the connection.
const probeTimeout = time.Second

// probeResult says why a metadata node did not answer. err is nil if it did.
type probeResult struct {
	address string
	err     error
}

// startProbes contacts all addresses in parallel. The channel receives one result for each.
func startProbes(ctx context.Context, client *metaclient.Client, addresses []string) <-chan probeResult {
	results := make(chan probeResult, len(addresses))
	for _, address := range addresses {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			// A node that shares the secret refuses an empty change at once, with or without a leader.
			_, err := wire.MethodPreviewChange.Call(ctx, client.GetTransport(), address, &ring.Change{})
			if code := model.CodeOf(err); code == model.CodeNotLeader || code == model.CodeInvalidArgument {
				err = nil
			}
			results <- probeResult{address, err}
		}()
	}
	return results
}

// checkSecret fails if no metadata node accepts the secret and at least one has another.
func (f *clusterFlags) checkSecret(client *metaclient.Client) error {
	var mismatch error
	results := startProbes(context.Background(), client, f.Meta)
	for range f.Meta {
		result := <-results
		if result.err == nil {
			return nil
		}
		if _, isMismatch := errors.AsType[*tls.CertificateVerificationError](result.err); isMismatch {
			mismatch = fmt.Errorf("wrong cluster secret: the metadata node at %s uses none of the secrets in %s",
				result.address, f.SecretFile)
		}
	}
	return mismatch
}

// describeOutage returns the status of a cluster whose leader did not answer. It holds only what this
// host can see: which of the addresses answer.
func (f *clusterFlags) describeOutage(ctx context.Context, client *metaclient.Client, cause error) *statusapi.Status {
	errorsByAddress := map[string]error{}
	results := startProbes(ctx, client, f.Meta)
	for range f.Meta {
		result := <-results
		errorsByAddress[result.address] = result.err
	}
	status := &statusapi.Status{Safety: statusapi.SafetyUnknown}
	var downAddresses []string
	for _, address := range f.Meta {
		isUp := errorsByAddress[address] == nil
		status.MetaNodes = append(status.MetaNodes, statusapi.MetaNodeStatus{Name: address, Address: address, IsUp: isUp})
		if !isUp {
			downAddresses = append(downAddresses, address)
		}
	}
	service := statusapi.Service{State: statusapi.ServiceRefused, Reason: "the metadata nodes have no leader"}
	advice := statusapi.Advice{
		Problem: fmt.Sprintf("%d of %d metadata nodes do not answer: %s",
			len(downAddresses), len(f.Meta), strings.Join(downAddresses, ", ")),
		Remedy: "start them again on their own directories; requests are served as soon as a majority is up",
	}
	switch len(downAddresses) {
	case 0:
		advice = statusapi.Advice{Problem: cause.Error(), Remedy: "read the logs of the metadata nodes"}
	case len(f.Meta):
		service = statusapi.Service{State: statusapi.ServiceUnknown, Reason: "no metadata node answers this host"}
		advice.Remedy = "check --meta and the network, or " + advice.Remedy
	}
	status.Clients = statusapi.ClientService{Reads: service, Writes: service}
	status.Advice = []statusapi.Advice{advice}
	return status
}
