package metaclient

import (
	"photostore/internal/cluster/indexcmd"
)

// AuthenticatedRequester is a Requester whose commands fail once its access key is revoked.
type AuthenticatedRequester struct {
	Requester
	AccessKey indexcmd.AccessKeyRef
}

// attachAccessKey names the access key of an AuthenticatedRequester in each of commands.
func (c *Core) attachAccessKey(requester Requester, commands []indexcmd.Command) {
	authenticated, hasAccessKey := requester.(AuthenticatedRequester)
	if !hasAccessKey {
		return
	}
	for index := range commands {
		commands[index].AccessKey = authenticated.AccessKey
	}
}
