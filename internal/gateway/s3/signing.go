package s3

import (
	"cmp"
	"net"
	"strings"

	"github.com/cespare/xxhash/v2"

	"photostore/internal/cluster/arrivals"
	"photostore/internal/cluster/metaclient"
)

// attachSigning lets the date of a verified signature show that a mutation was delayed on its way (invariant I6).
//
// The address separates hosts that share an access key, whose clocks may differ. Only a holder of that key can
// forge it.
func (r *request) attachSigning() {
	if !r.isMutation() || r.signature.IsPresigned {
		return
	}
	firstHop, _, _ := strings.Cut(r.getHeader("X-Forwarded-For"), ",")
	peer, _, _ := net.SplitHostPort(r.RemoteAddr)
	signer := arrivals.Signer(xxhash.Sum64String(r.accessKey.ID + " " + cmp.Or(strings.TrimSpace(firstHop), peer)))
	r.requester = metaclient.SignedRequester{
		Requester: r.requester, Signing: metaclient.Signing{Signer: signer, SignedAt: r.signature.GetSigningTime()},
	}
}
