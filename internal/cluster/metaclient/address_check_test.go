package metaclient

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/wire"
)

func TestLocalMemberVerifiesAnAddressOnlyIfNoOtherAnswers(t *testing.T) {
	t.Parallel()
	isLocal := func(address string) bool { return strings.HasPrefix(address, "local") }
	askMembers := func(addresses []string) (*wire.CheckAddressResponse, error) {
		var verdict *wire.CheckAddressResponse
		for _, address := range addresses {
			if address == "blocked" {
				verdict = &wire.CheckAddressResponse{Failure: "connection refused"}
			} else if address != "down" {
				return &wire.CheckAddressResponse{}, nil
			}
		}
		if verdict == nil {
			return nil, errors.New("no answer")
		}
		return verdict, nil
	}
	for members, isVerified := range map[string]bool{
		"local blocked blocked": false, "local local blocked": false, "local down blocked": false,
		"local blocked remote": true, "local local down": true, "local": true,
	} {
		verdict, err := askRemoteMembersFirst(strings.Fields(members), isLocal, askMembers)
		require.NoError(t, err, members)
		require.Equal(t, isVerified, verdict.Failure == "", members)
	}
}

func TestOnlyAddressesOfThisHostAreLocal(t *testing.T) {
	t.Parallel()
	require.True(t, isLocalAddress(t.Context(), "127.0.0.2:7000"))
	require.True(t, isLocalAddress(t.Context(), "[::1]:7000"))
	require.False(t, isLocalAddress(t.Context(), "203.0.113.77:7000"))
}
