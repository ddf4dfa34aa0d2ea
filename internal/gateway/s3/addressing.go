package s3

import (
	"net/netip"
	"strings"
	"sync"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// maxCachedHostCount bounds hostBucketCache, which is emptied when it is full.
const maxCachedHostCount = 1024

// domainList holds the host names of the S3 endpoint, in lower case.
type domainList []string

func parseDomainList(text string) (domains domainList) {
	for domain := range strings.SplitSeq(text, ",") {
		domain = normalizeHost(strings.Trim(domain, " ."))
		if domain != "" {
			domains = append(domains, domain)
		}
	}
	return domains
}

// normalizeHost removes the port and the trailing dot of a host name.
func normalizeHost(host string) string {
	name, _, _ := strings.Cut(strings.ToLower(host), ":")
	return strings.TrimSuffix(name, ".")
}

// findBucket splits host into BUCKET.DOMAIN at the longest domain. bucket is empty for a domain itself.
func (l domainList) findBucket(host string) (bucket string, isListed bool) {
	for _, domain := range l {
		prefix, hasSuffix := strings.CutSuffix(host, domain)
		if host == domain {
			return "", true
		}
		name, endsAtLabel := strings.CutSuffix(prefix, ".")
		if hasSuffix && endsAtLabel && (!isListed || len(name) < len(bucket)) {
			bucket, isListed = name, true
		}
	}
	return bucket, isListed
}

// IsVirtualHost reports whether the value of a Host header names a bucket.
func (h *Handler) IsVirtualHost(host string) bool {
	bucket, _ := h.domains.findBucket(normalizeHost(host))
	return bucket != ""
}

// configVersion identifies one state of all buckets and access keys.
type configVersion struct {
	lineage model.Lineage
	number  uint64
}

// hostBucketCache remembers, for one configVersion, the bucket with which a host name begins.
type hostBucketCache struct {
	mutex        sync.RWMutex
	version      configVersion
	bucketByHost map[string]string
}

func (c *hostBucketCache) findBucket(version configVersion, host string) (bucket string, isCached bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	bucket, isCached = c.bucketByHost[host]
	return bucket, isCached && c.version == version && version.number != indexquery.UnknownConfigVersion
}

func (c *hostBucketCache) storeBucket(version configVersion, host, bucket string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bucketByHost == nil || c.version != version || len(c.bucketByHost) == maxCachedHostCount {
		c.version, c.bucketByHost = version, map[string]string{}
	}
	c.bucketByHost[strings.Clone(host)] = strings.Clone(bucket)
}

// checkAddressing refuses a request that has two readings.
//
// The host photos.example.com with the path /vers/a.jpg means the key vers/a.jpg in the bucket
// photos to a virtual-host client, and the key a.jpg in the bucket vers to a path-style client.
// Nothing in a request says which. So if the host is not covered by --domain, and begins with the
// name of an existing bucket, the path must name the same bucket.
func (h *Handler) checkAddressing(r *request) error {
	if r.unlistedHost == "" {
		return nil
	}
	hostBucket, isCached := h.hostBuckets.findBucket(r.configVersion, r.unlistedHost)
	if !isCached {
		var err error
		hostBucket, err = h.lookUpHostBucket(r)
		if err != nil {
			return err
		}
		h.hostBuckets.storeBucket(r.configVersion, r.unlistedHost, hostBucket)
	}
	if hostBucket == "" || hostBucket == r.bucketName {
		return nil
	}
	return model.Errorf(model.CodeInvalidRequest,
		"the host %q begins with the name of a bucket, but the gateway has no "+
			"--domain for it: add %s for virtual-host URLs, or %s for path-style URLs",
		r.unlistedHost, r.unlistedHost[len(hostBucket)+1:], r.unlistedHost)
}

// lookUpHostBucket returns the existing bucket for which the request's host is BUCKET.DOMAIN, or "".
func (h *Handler) lookUpHostBucket(r *request) (string, error) {
	host := r.unlistedHost
	if _, err := netip.ParseAddr(host); err == nil {
		return "", nil
	}
	for size := range min(len(host), maxBucketNameSize+1) {
		if host[size] != '.' || ValidateBucketName(host[:size]) != nil {
			continue
		}
		resolution, err := h.index.Resolve(r.Context(), "", host[:size], "", model.LatestVersion)
		if err != nil || resolution.Bucket != nil {
			return host[:size], err
		}
	}
	return "", nil
}
