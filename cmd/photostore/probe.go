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
		}
	}
	return mismatch
}

// markCorruptMembers sets the state of the members that run, but give no report because they cannot open their files.
func markCorruptMembers(ctx context.Context, client *metaclient.Client, members []memberState) {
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
			}
		})
	}
	probes.Wait()
}

// describeOutage returns the status of a cluster whose leader did not answer. It holds only what the
// metadata nodes say about themselves.
func (f *clusterFlags) describeOutage(ctx context.Context, client *metaclient.Client, cause error) *statusapi.Status {
	status := &statusapi.Status{Safety: statusapi.SafetyUnknown}
	namesByState := map[string][]string{}
	members := requestMemberStates(ctx, client.GetTransport(), f.Meta)
	markCorruptMembers(ctx, client, members)
	for _, member := range members {
		name := cmp.Or(member.Name, member.Address)
		namesByState[member.State] = append(namesByState[member.State], name)
		node := statusapi.MetaNodeStatus{Name: name, Address: member.Address, IsUp: member.State != "down"}
		status.MetaNodes = append(status.MetaNodes, node)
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
