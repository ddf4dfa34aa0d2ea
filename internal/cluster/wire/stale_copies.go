package wire

import (
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// The methods with which the metadata leader has the copies in indexquery.StaleLabels rewritten. They need
// model.Format6.
var (
	// MethodClaimCopies ends the previous claim of a gateway, or renews it.
	MethodClaimCopies = rpc.Method[ClaimCopiesRequest, CopyClaim]{Name: "copies.claim"}
	// MethodExpediteCopies makes the lists that were stale by the end of a generation due at once, until the
	// leader changes.
	MethodExpediteCopies = rpc.Method[model.Generation, ExpediteCopiesResponse]{Name: "copies.expedite"}
)

// CopyClaimInterval is how often a gateway renews its claim, or asks for one while some list is stale.
const CopyClaimInterval = time.Second

// ClaimCopiesRequest comes from a gateway.
type ClaimCopiesRequest struct {
	// Claimant is drawn at random by each process.
	Claimant uint64 `cbor:"1,keyasint"`
	// Renewed, unless empty, has the versions of the claim in progress, and asks for no other.
	Renewed []model.VersionID `cbor:"2,keyasint,omitempty"`
	// Failed has the versions of the previous claim that could not be rewritten.
	Failed []model.VersionID `cbor:"3,keyasint,omitempty"`
}

// CopyClaim only avoids duplicate work, because the index checks each rewrite at its commit.
type CopyClaim struct {
	Copies []indexquery.StaleCopy `cbor:"1,keyasint,omitempty"`
	// BytesPerSecond is model.Settings.BackgroundBytesPerSecond.
	BytesPerSecond int64 `cbor:"2,keyasint,omitempty"`
}

// ExpediteCopiesResponse answers at once.
type ExpediteCopiesResponse struct {
	// Obstacle, unless empty, says why some copy is not being rewritten now.
	Obstacle string `cbor:"1,keyasint,omitempty"`
}
