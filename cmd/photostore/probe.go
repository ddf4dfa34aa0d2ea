package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// probeTimeout bounds the wait for a metadata node that neither answers nor refuses the connection.
const probeTimeout = time.Second

// checkSecret fails if no metadata node accepts the secret and at least one has another.
func (f *clusterFlags) checkSecret(client *metaclient.Client) error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	failures := make(chan error, len(f.Meta))
	for _, address := range f.Meta {
		go func() {
			_, err := wire.MethodRaftProbe.Call(ctx, client.GetTransport(), address, &wire.MemberReport{})
			failures <- err
		}()
	}
	var mismatch error
	for range f.Meta {
		err := <-failures
		if err == nil {
			return nil
		}
		if _, isMismatch := errors.AsType[*tls.CertificateVerificationError](err); isMismatch {
			mismatch = fmt.Errorf("wrong cluster secret: the metadata nodes use none of the secrets in %s",
				f.SecretFile)
		} else if isSecretMismatch(err) {
			mismatch = fmt.Errorf("wrong cluster secret: the metadata nodes refuse the first secret in %s",
				f.SecretFile)
		}
	}
	return mismatch
}

// isSecretMismatch reports whether one end of a call has refused the certificate of the other.
func isSecretMismatch(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	// Package tls has no type for an alert from the peer.
	return isUntrusted || (err != nil && strings.Contains(err.Error(), "tls: unknown certificate authority"))
}

// markRefusingMembers sets the state of the members that run, but give no report because they cannot open their files
// or have another secret.
func markRefusingMembers(ctx context.Context, client *metaclient.Client, members []memberState) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	for index, member := range members {
		if member.State != "down" {
			continue
		}
		probes.Go(func() {
			_, err := wire.MethodRaftProbe.Call(ctx, client.GetTransport(), member.Address, &wire.MemberReport{})
			if err != nil && strings.Contains(err.Error(), wire.CorruptIndexReason) {
				members[index].State = "corrupt"
			} else if isSecretMismatch(err) {
				members[index].State = "untrusted"
			}
		})
	}
	probes.Wait()
}

// explainMisconfiguration completes the status of a cluster about which this process can learn nothing.
func explainMisconfiguration(status *statusapi.Status, reason string, advice statusapi.Advice) *statusapi.Status {
	service := statusapi.Service{State: statusapi.ServiceUnknown, Reason: reason}
	status.Clients, status.Advice = statusapi.ClientService{Reads: service, Writes: service}, []statusapi.Advice{advice}
	return status
}

// describeOutage returns the status of a cluster whose leader did not answer. It holds only what the
// metadata nodes say about themselves.
func (f *clusterFlags) describeOutage(ctx context.Context, client *metaclient.Client, cause error) *statusapi.Status {
	status := &statusapi.Status{Safety: statusapi.SafetyUnknown}
	namesByState := map[string][]string{}
	members := requestMemberStates(ctx, client.GetTransport(), f.Meta)
	markRefusingMembers(ctx, client, members)
	var clusterMismatch error
	for _, member := range members {
		clusterMismatch = cmp.Or(clusterMismatch, client.GetTransport().GetCredentials().CheckCluster(member.Cluster))
		name := cmp.Or(member.Name, member.Address)
		namesByState[member.State] = append(namesByState[member.State], name)
		node := statusapi.MetaNodeStatus{Name: name, Address: member.Address, IsUp: member.State != "down"}
		status.MetaNodes = append(status.MetaNodes, node)
	}
	if clusterMismatch != nil {
		return explainMisconfiguration(status, "the metadata nodes belong to another cluster", statusapi.Advice{
			Problem: clusterMismatch.Error(), Remedy: "correct the cluster ID or --meta",
		})
	}
	if names := namesByState["untrusted"]; len(names) > 0 {
		return explainMisconfiguration(status, "the metadata nodes refuse this host's credential", statusapi.Advice{
			Problem: fmt.Sprintf("the secret in %s is wrong or revoked for %s",
				f.SecretFile, strings.Join(names, ", ")),
			Remedy: "put a current secret or read-only credential into that file, and run the command again",
		})
	}
	addAdvice := func(state, problem, remedy, command string) {
		if names := namesByState[state]; len(names) > 0 {
			problem = fmt.Sprintf("%d of %d metadata nodes %s: %s",
				len(names), len(status.MetaNodes), problem, strings.Join(names, ", "))
			status.Advice = append(status.Advice, statusapi.Advice{Problem: problem, Remedy: remedy, Command: command})
		}
	}
	service := statusapi.Service{State: statusapi.ServiceRefused, Reason: "the metadata nodes have no leader"}
	downRemedy := "start them again on their own directories; requests are served as soon as a majority is up"
	if len(namesByState["down"]) == len(status.MetaNodes) {
		service = statusapi.Service{State: statusapi.ServiceUnknown, Reason: "no metadata node answers this host"}
		downRemedy = "check --meta and the network, or " + downRemedy
	}
	mayServeReads := false
	if _, details, isWaiting := strings.Cut(cause.Error(), wire.RollbackCheckReason); isWaiting {
		service.Reason = "the restarted metadata group waits for data nodes, or for 'photostore member confirm'"
		silentNodes, _, _ := strings.Cut(details, ";")
		status.Advice = append(status.Advice, statusapi.Advice{
			Problem: wire.RollbackCheckReason + silentNodes,
			Remedy:  "start them, or confirm that no metadata disk was rolled back",
			Command: "photostore member confirm",
		})
	} else if _, details, isOutdated := strings.Cut(cause.Error(), wire.MissingEntriesReason); isOutdated {
		service.Reason = wire.MissingEntriesReason
		silentNodes, _, _ := strings.Cut(details, ";")
		status.Advice = append(status.Advice, statusapi.Advice{
			Problem: wire.MissingEntriesReason + silentNodes,
			Remedy:  "start them; unless the group then serves, rebuild the index from the data nodes",
			Command: "photostore restore",
		})
	} else if leaders := namesByState["leader"]; len(leaders) > 0 {
		service = statusapi.Service{
			State: statusapi.ServiceUnknown, Reason: leaders[0] + " leads, but has given this host no status",
		}
		status.Advice = append(status.Advice, statusapi.Advice{
			Problem: cause.Error(), Remedy: "check --meta, and read the log of " + leaders[0],
		})
	} else {
		// A majority answers lookups without a leader.
		mayServeReads = 2*len(namesByState["up"]) > len(status.MetaNodes)
	}
	addAdvice("fenced", "have stopped because their history has forked or was rolled back",
		"start them on their newer disks, or rebuild the index from the data nodes", "photostore restore")
	addAdvice("outdated", "lack committed changes, and can elect no leader",
		"start the members that have newer disks, or rebuild the index from the data nodes", "photostore restore")
	addAdvice("corrupt", "run with a corrupt index, and wait for a majority of intact members",
		"erase nothing; if there can be no such majority, restore the index", "photostore restore --help")
	addAdvice("down", "do not answer", downRemedy, "")
	addAdvice("empty", "are empty",
		"mount their directories; if a majority is lost, run photostore restore; only for a new cluster, "+
			"photostore init",
		"")
	if len(status.Advice) == 0 {
		status.Advice = []statusapi.Advice{{Problem: cause.Error(), Remedy: "read the logs of the metadata nodes"}}
	}
	status.Clients = statusapi.ClientService{Reads: service, Writes: service}
	if mayServeReads {
		status.Clients.Reads.State = statusapi.ServiceUnknown
	}
	return status
}
