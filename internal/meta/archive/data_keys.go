package archive

import (
	"context"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/keyring"
	"photostore/internal/cluster/model"
)

const keyCheckInterval = time.Second

// runKeyActivation lets a rotated data key seal once the archive can restore it. A failed step is repeated.
func (f *follower) runKeyActivation(ctx context.Context) {
	var (
		pendingKey *model.DataKey
		foundAt    int64
	)
	wait.Repeat(ctx, keyCheckInterval, func() {
		switch {
		case pendingKey == nil:
			pendingKey, _ = keyring.FindPendingKey(ctx, f.Client)
			foundAt = time.Now().UnixMilli()
		case f.verifyRestorableTime(ctx) > foundAt && keyring.ActivateKey(ctx, f.Client, *pendingKey) == nil:
			pendingKey = nil
		}
	})
}
