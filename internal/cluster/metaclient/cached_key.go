package metaclient

import "photostore/internal/cluster/model"

// GetCachedAccessKey returns an access key that Resolve has read at the newest known configuration
// version, or nil. The key may have been revoked since, so it must not authorize a request.
func (c *Core) GetCachedAccessKey(accessKeyID string) *model.AccessKey {
	accessKey, _ := loadRecord[model.AccessKey](&c.config.Load().accessKeys, accessKeyID)
	return accessKey
}
