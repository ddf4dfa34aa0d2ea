package main

import (
	"fmt"
	"regexp"
)

// unknownOperation matches a node's refusal of a method, query or command from a later release. The
// released versions have no error code for it.
var unknownOperation = regexp.MustCompile(`does not serve the method "[^"]*"|the (query|command) has no operation`)

// explainOutdatedNode returns any other error, or nil, unchanged.
func explainOutdatedNode(err error) error {
	if err == nil || !unknownOperation.MatchString(err.Error()) {
		return err
	}
	return fmt.Errorf("the leader or another node is too old for this command (%s); finish the upgrade first",
		unknownOperation.FindString(err.Error()))
}
