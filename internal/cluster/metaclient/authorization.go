package metaclient

import (
	"context"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// AuthorizedRequester is a Requester whose commands take effect only while they are allowed.
type AuthorizedRequester struct {
	Requester
	// AccessKey is zero for an anonymous request.
	AccessKey indexcmd.AccessKeyRef
	// PolicyVersion is the model.SumPolicyVersions under which the request was allowed.
	PolicyVersion uint64
	// SourceBucket is indexcmd.Command.SourceBucket.
	SourceBucket  model.BucketID
	Authorization Authorization
}

// Authorization is the set of decisions that allowed a request.
type Authorization interface {
	// Reauthorize repeats them under the current policies, and returns the version of those. It is called on the
	// goroutine of CommitFor, for a command that has an indexcmd.Command.GetAuthorizedBucket.
	Reauthorize(ctx context.Context) (policyVersion uint64, err error)
}

// attachAuthorization copies the access key and the policy version of an AuthorizedRequester to each of commands.
func attachAuthorization(requester Requester, commands []indexcmd.Command) {
	authorized, isAuthorized := requester.(AuthorizedRequester)
	if !isAuthorized {
		return
	}
	for index := range commands {
		commands[index].AccessKey, commands[index].PolicyVersion = authorized.AccessKey, authorized.PolicyVersion
		commands[index].SourceBucket = authorized.SourceBucket
	}
}

// renewAuthorization returns the requester with which to repeat a command that has failed with refusal, or else the
// command's error. So a change of a policy fails only the writes in progress that it forbids.
func renewAuthorization(ctx context.Context, requester Requester, refusal error) (Requester, error) {
	authorized, isAuthorized := requester.(AuthorizedRequester)
	if !isAuthorized || refusal.Error() != indexcmd.ErrPolicyChanged.Message {
		return nil, refusal
	}
	version, err := authorized.Authorization.Reauthorize(ctx)
	if err == nil && version == authorized.PolicyVersion {
		err = refusal
	}
	authorized.PolicyVersion = version
	return authorized, err
}
