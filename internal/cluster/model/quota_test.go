package model

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzIsUsageWithinQuota(f *testing.F) {
	f.Add("photos", int64(3), int64(3))
	f.Add("photos", int64(4), int64(3))
	f.Fuzz(func(t *testing.T, name string, used, quota int64) {
		IsUsageWithinQuota(name)
		bucket := Bucket{Name: name, Quota: Footprint{Bytes: quota}}
		err := bucket.CheckQuota(Footprint{Bytes: used}, Footprint{Bytes: 9})
		if refusal, isRefused := errors.AsType[*Error](err); isRefused {
			require.Equal(t, used <= quota, IsUsageWithinQuota(refusal.Message))
		}
	})
}
